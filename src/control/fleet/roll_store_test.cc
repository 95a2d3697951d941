#include "control/fleet/roll_store.h"

#include "control/fleet/hook.h"
#include "control/fleet/runner.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using api::RollHost;

class RollStore : public RegistryFixture {
 protected:
  Result<api::Roll> start_with(const std::string& id, const std::string& hook) {
    api::RollOptions options;
    options.set_exec(hook);
    options.set_max_parallel(3);
    options.set_max_unavailable(3);
    return start_roll(client_, must(make_roll(id, options, fleet_, 1)));
  }

  // Moves every host one step on.
  api::Roll stepped(api::Roll roll) {
    for (const auto& [name, host] : fleet_) end_step(roll, host, ok(), 2);
    advance(roll, fleet_, 2);
    return roll;
  }

  void step() {
    const StoredRoll stored = must(read_roll(*store_));
    must(write_roll(*store_, stored, stepped(stored.roll)));
  }

  bool cordoned(const std::string& host) { return must(registry_.host(host)).cordoned; }

  Client client_{store_, std::nullopt};
  Fleet fleet_ = {{"a", {}}, {"b", {}}};

  void SetUp() override {
    for (auto& [name, host] : fleet_) host.set_name(name);
  }
};
ON_BOTH_STORES(RollStore);

TEST_P(RollStore, CordonsWithTheStepAndLeavesAnOperatorsCordon) {
  must(registry_.cordon("b", "bo"));
  fleet_["b"].set_state(api::Host::CORDONED);
  must(start_with("r1", ""));
  step();
  EXPECT_EQ(must(registry_.host("a")).cordoned_by, "anonymous, for roll r1");
  step();
  step();
  EXPECT_EQ(must(read_roll_head(*store_)).state(), api::Roll::DONE);
  EXPECT_FALSE(cordoned("a"));
  EXPECT_EQ(must(registry_.host("b")).cordoned_by, "bo");

  must(start_with("r2", ""));
  EXPECT_EQ(count_hosts(must(read_roll(*store_)).roll, RollHost::PENDING), 2);
}

TEST_P(RollStore, ARunnerThatMissedAChangeWritesNothing) {
  must(start_with("r1", "patch"));
  const StoredRoll stale = must(read_roll(*store_));
  EXPECT_FALSE(must(has_changed(*store_, stale)));
  must(change_roll(*store_, [](api::Roll& roll) { return pause_roll(roll, "ada"); }));
  EXPECT_TRUE(must(has_changed(*store_, stale)));
  EXPECT_EQ(must(write_roll(*store_, stale, stepped(stale.roll))), Revision::kNone);
  EXPECT_FALSE(cordoned("a"));
}

TEST_P(RollStore, ThereIsOneRollAndOneRunnerAtATime) {
  must(start_with("r1", "patch"));
  EXPECT_EQ(must(start_with("r2", "patch")).id(), "r1");
  EXPECT_THAT(start_with("r3", "reboot"), FailsWith(Code::kFailedPrecondition, "r1"));

  auto lease = must(RunnerLease::acquire(*store_));
  EXPECT_EQ(must(RunnerLease::acquire(*store_)), nullptr);
  lease.reset();
  EXPECT_NE(must(RunnerLease::acquire(*store_)), nullptr);
}

TEST(Hook, ASealTakesTheOperatorsKeyAndCoversTheCommand) {
  const TestAuthority authority;
  api::Roll roll;
  const std::string seal = seal_of(roll, authority.of_operator());
  EXPECT_EQ(seal, seal_of(roll, authority.of_operator()));
  EXPECT_NE(seal, seal_of(roll, authority.of_host("a")));
  roll.mutable_options()->set_exec("mischief");
  EXPECT_NE(seal, seal_of(roll, authority.of_operator()));
}

TEST(Hook, IsToldItsHostAndItsFailureIsExplained) {
  must(run_hook(R"(test "$1 $CARAVAN_HOST" = "h1 h1")", "h1"));
  EXPECT_THAT(run_hook("exit 7", "h1"), FailsWith(Code::kInternal, "exited with 7"));
}

}  // namespace
}  // namespace caravan
