#include "control/roll/roll_store.h"

#include <poll.h>

#include "base/ids.h"
#include "base/number.h"
#include "base/process.h"
#include "control/roll/hook.h"
#include "control/roll/launch.h"
#include "control/roll/roll.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using api::RollHost;
using testing::ElementsAre;

std::vector<std::string> ids_of(const Result<Rolls>& rolls) {
  std::vector<std::string> ids;
  for (const api::Roll& roll : must(rolls)) ids.push_back(roll.id());
  return ids;
}

class RollStore : public RegistryFixture {
 protected:
  Result<api::Roll> start_with(const std::string& id, const std::string& hook,
                               const std::string& site = "") {
    api::RollOptions options;
    if (!site.empty()) (*options.mutable_selector())["site"] = site;
    options.set_exec(hook);
    options.set_no_restart(true);
    options.set_max_parallel(3);
    options.set_max_unavailable(3);
    return start_roll(client_, must(make_roll(id, options, fleet_, ++now_ms_)));
  }

  // Moves every host one step on.
  api::Roll stepped(api::Roll roll) {
    for (const auto& [name, host] : fleet_) end_step(roll, host, ok(), 2);
    advance(roll, fleet_, {}, 2);
    return roll;
  }

  Result<api::Roll> set_state(const std::string& id, api::Roll::State state) {
    return change_roll(client_, id, [&](api::Roll& roll) {
      roll.set_state(state);
      return ok();
    });
  }

  void step() {
    const StoredRoll stored = must(read_roll(client_.store(), "r1"));
    ASSERT_TRUE(must(write_roll(client_, stored, stepped(stored.roll))));
  }

  bool cordoned(const std::string& host) { return must(registry_.host(host)).cordoned; }

  Client client_{store_, nullptr};
  Fleet fleet_ = {{"a", {}}, {"b", {}}};

  std::atomic<int64_t> now_ms_ = 0;

  void SetUp() override {
    for (auto& [name, host] : fleet_) {
      host.set_name(name);
      (*host.mutable_labels())["site"] = name;
    }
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
  EXPECT_EQ(must(read_roll_head(*store_, "r1")).state(), api::Roll::DONE);
  EXPECT_FALSE(cordoned("a"));
  EXPECT_EQ(must(registry_.host("b")).cordoned_by, "bo");

  must(start_with("r2", ""));
  EXPECT_EQ(count_hosts(must(read_roll(*store_, "r2")).roll, RollHost::PENDING), 2);
}

TEST_P(RollStore, ARunnerThatMissedAChangeWritesNothing) {
  must(start_with("r1", "patch"));
  const StoredRoll stale = must(read_roll(*store_, "r1"));
  EXPECT_FALSE(must(has_changed(*store_, stale)));
  must(change_roll(client_, "r1", [](api::Roll& roll) { return pause_roll(roll, "ada"); }));
  EXPECT_TRUE(must(has_changed(*store_, stale)));
  EXPECT_FALSE(must(write_roll(client_, stale, stepped(stale.roll))));
  EXPECT_FALSE(cordoned("a"));
}

TEST_P(RollStore, ASiteHasOneRollAndARollOneRunner) {
  must(start_with("r1", "patch"));
  EXPECT_EQ(must(start_with("r2", "patch")).id(), "r1");
  EXPECT_THAT(start_with("r3", "reboot"), FailsWith(Code::kFailedPrecondition, "r1"));

  auto lease = must(acquire_runner_lease(*store_, "r1"));
  EXPECT_EQ(must(acquire_runner_lease(*store_, "r1")), nullptr);
  lease.reset();
  EXPECT_NE(must(acquire_runner_lease(*store_, "r1")), nullptr);
}

TEST_P(RollStore, SitesRollSideBySideButNoneIsTakenUpAgainUnderAnother) {
  must(start_with("r1", "patch", "a"));
  must(start_with("r2", "patch", "b"));
  EXPECT_THAT(start_with("r3", "patch"), FailsWith(Code::kFailedPrecondition, "r1"));
  must(set_state("r1", api::Roll::INCOMPLETE));
  must(start_with("r4", "reboot", "a"));
  EXPECT_THAT(ids_of(read_current_rolls(*store_)), ElementsAre("r2", "r4"));
  EXPECT_THAT(set_state("r1", api::Roll::RUNNING), FailsWith(Code::kFailedPrecondition, "r4"));

  must(set_state("r4", api::Roll::DONE));
  must(set_state("r1", api::Roll::RUNNING));
  EXPECT_THAT(ids_of(read_current_rolls(*store_)), ElementsAre("r1", "r2"));
}

TEST_P(RollStore, NoRollBeginsWithAHostWhoseInterruptedHookMayStillRun) {
  must(start_with("r1", "patch", "a"));
  step();
  step();
  const api::Roll ended = must(change_roll(client_, "r1", [&](api::Roll& roll) {
    take_over(roll, "another runner");
    advance(roll, fleet_, {}, 3);
    return ok();
  }));
  ASSERT_EQ(ended.state(), api::Roll::INCOMPLETE);
  EXPECT_THAT(start_with("r2", "patch", "a"), FailsWith(Code::kFailedPrecondition, "roll r1"));
  EXPECT_THAT(start_with("r3", "reboot"), FailsWith(Code::kFailedPrecondition, "roll r1"));
  must(start_with("r4", "patch", "b"));

  must(change_roll(client_, "r1", [](api::Roll& roll) { return cancel_roll(roll, "ada"); }));
  must(start_with("r5", "patch", "a"));
}

TEST_P(RollStore, AnEarlierRollsCordonIsLiftedOnceTheHostIsServicedAndNoSooner) {
  const auto change = [&](const std::string& id, const Status& result) {
    must(change_roll(client_, id, [&](api::Roll& roll) {
      end_step(roll, fleet_["a"], result, 2);
      advance(roll, fleet_, {}, 2);
      return ok();
    }));
  };
  must(start_with("r1", "ptach", "a"));
  for (const Status& result : {ok(), ok(), invalid("no such command")}) change("r1", result);
  fleet_["a"].set_state(api::Host::CORDONED);

  must(start_with("r2", "patch", "a"));
  for (const Status& result : {ok(), invalid("the drain has failed")}) change("r2", result);
  EXPECT_TRUE(cordoned("a"));

  must(start_with("r3", "patch", "a"));
  for (int steps = 0; steps < 4; ++steps) change("r3", ok());
  EXPECT_EQ(must(read_roll_head(*store_, "r3")).state(), api::Roll::DONE);
  EXPECT_FALSE(cordoned("a"));
}

TEST_P(RollStore, OfRollsThatRaceForASiteOneStarts) {
  std::atomic<int> started = 0;
  std::vector<std::jthread> racers;
  for (const char* id : {"r1", "r2", "r3", "r4"})
    racers.emplace_back([&, id] { started += start_with(id, id).ok() ? 1 : 0; });
  racers.clear();
  EXPECT_EQ(started, 1);
}

TEST_P(RollStore, ForgetsOldRollsWholeButNoOpenOne) {
  must(start_with("r0", "patch", "a"));
  for (const char* id : {"r1", "r2"}) {
    must(start_with(id, "patch", "b"));
    step();
    must(set_state(id, api::Roll::DONE));
  }
  must(forget_old_rolls(*store_, 1));
  EXPECT_THAT(ids_of(read_roll_heads(*store_)), ElementsAre("r0", "r2"));
  for (const auto& [key, entry] : must(store_->read({KeyRange::under("/caravan/roll/")})).entries)
    EXPECT_THAT(key, testing::Not(testing::HasSubstr("r1")));
}

TEST_P(RollStore, ARollOfThousandsOfDeadHostsEndsAndIsForgotten) {
  constexpr int kHosts = 3200;
  fleet_.clear();
  for (int i = 0; i < kHosts; ++i) fleet_[fmt::format("h{}", i)].set_state(api::Host::UNREACHABLE);
  must(start_with("r1", "patch"));
  StoredRoll stored = must(read_roll(client_.store(), "r1"));
  while (!is_over(stored.roll)) {
    api::Roll next = stored.roll;
    next.mutable_options()->set_max_failures(kHosts);
    advance(next, fleet_, {}, 2);
    defer_surplus(stored.roll, next);
    stored = must(write_roll(client_, stored, next)).value_or(stored);
  }
  EXPECT_EQ(count_hosts(stored.roll, api::RollHost::FAILED), kHosts);
  must(forget_old_rolls(*store_, 0));
  EXPECT_EQ(must(store_->read({KeyRange::under("/caravan/roll/")})).entries.size(), 1);
}

TEST_P(RollStore, OptionsAreNotChangedUnderAnotherOperatorsRunner) {
  const TestAuthority authority;
  const Issued issued =
      must(issue_certificate(authority.path(), {Principal::Role::kOperator, "bo"}));
  const Client other(store_, must(Keyring::of_person(issued.file.parent_path())));
  const Amendment hasten = [](api::RollOptions options) {
    options.set_max_parallel(9);
    return options;
  };
  client_ = Client(store_, authority.of_operator());
  const api::RollOptions ordered = must(start_with("r1", "patch")).options();
  auto lease = must(acquire_runner_lease(*store_, "r1"));
  must(amend_roll(other, "r1", ordered, std::identity()));
  EXPECT_THAT(amend_roll(other, "r1", ordered, hasten),
              FailsWith(Code::kFailedPrecondition, "another"));
  lease.reset();
  const api::Roll amended = must(amend_roll(other, "r1", ordered, hasten));
  EXPECT_EQ(amended.options().max_parallel(), 9);
  EXPECT_EQ(amended.seal(), signature_of(amended, other.security()));
}

TEST(Hook, ASealTakesTheOperatorsKeyAndCoversTheCommand) {
  const TestAuthority authority;
  api::Roll roll;
  const std::string seal = signature_of(roll, authority.of_operator());
  EXPECT_EQ(seal, signature_of(roll, authority.of_operator()));
  EXPECT_NE(seal, signature_of(roll, authority.of_host("a")));
  roll.mutable_options()->set_exec("mischief");
  EXPECT_NE(seal, signature_of(roll, authority.of_operator()));
}

TEST(Hook, IsToldItsHostAndItsFailureIsExplained) {
  const auto ignore = [](const std::string&) {};
  must(run_hook(R"(test "$1 $CARAVAN_HOST" = "h1 h1")", "h1", [] { return 1h; }, ignore).result);
  EXPECT_THAT(run_hook(
                  "exit 7", "h1", [] { return 1h; }, ignore)
                  .result,
              FailsWith(Code::kInternal, "exited with 7"));
}

TEST(Hook, ItsTimeoutEndsChildrenThatHaveLeftItsProcessGroup) {
  std::vector<Fd> children;
  const HookEnding ending = run_hook(
      "(setsid sleep 30 & echo $!); setsid env -i sleep 30 & echo $!; wait", "h1",
      [] { return 3s; },
      [&](const std::string& line) {
        if (const auto child = parse_number<pid_t>(line))
          children.push_back(must(watch_process(*child)));
      });
  EXPECT_THAT(ending.result, FailsWith(Code::kDeadlineExceeded, "--hook-timeout"));
  ASSERT_EQ(children.size(), 2);
  for (const Fd& child : children) {
    pollfd ended{.fd = child.get(), .events = POLLIN};
    EXPECT_EQ(::poll(&ended, 1, 0), 1);
  }
}

TEST(Hook, AllItsLinesArePassedOnAndTheLastAreKept) {
  size_t lines = 0;
  const HookEnding ending = run_hook(R"(seq 5000; sleep 0.2; printf '%0999d\nbad\033\377' 0 >&2)",
                                     "h1", [] { return 1h; }, [&](const std::string&) { ++lines; });
  EXPECT_EQ(lines, 5002);
  ASSERT_EQ(ending.last_lines.size(), 10);
  EXPECT_EQ(ending.last_lines[7], "5000");
  EXPECT_EQ(ending.last_lines[8], std::string(300, '0'));
  EXPECT_EQ(ending.last_lines[9], "bad??");
}

TEST_P(RollStore, ATakeoverMayInterruptThousandsOfHooks) {
  while (fleet_.size() < 3200) fleet_[fmt::format("h{}", fleet_.size())];
  must(start_with("r1", "patch"));
  const auto change = [&](const std::function<void(api::Roll&)>& edit) {
    must(change_roll(client_, "r1", [&](api::Roll& roll) {
      edit(roll);
      return ok();
    }));
  };
  change([](api::Roll& roll) {
    for (RollHost& host : *roll.mutable_hosts()) host.set_step(RollHost::SERVICING);
  });
  change([](api::Roll& roll) { take_over(roll, "second"); });
  const api::Roll roll = must(read_roll(*store_, "r1")).roll;
  EXPECT_EQ(roll.runner(), "second");
  EXPECT_EQ(count_hosts(roll, RollHost::INTERRUPTED), fleet_.size());
}

TEST_P(RollStore, ARunnerDoesNotWriteBackARollThatHasBeenErased) {
  must(start_with("r1", "patch"));
  const StoredRoll stale = must(read_roll(*store_, "r1"));
  must(store_->transact({.writes = {Write::erase("/caravan/roll/heads/r1")}}));
  EXPECT_TRUE(must(has_changed(*store_, stale)));
  EXPECT_FALSE(must(write_roll(client_, stale, stepped(stale.roll))));
  EXPECT_THAT(ids_of(read_roll_heads(*store_)), testing::IsEmpty());
  EXPECT_FALSE(cordoned("a"));
}

TEST_P(RollStore, ARunnerDoesNotWriteOverARollThatARestoreHasPutBack) {
  must(start_with("r1", "patch"));
  const Snapshot backup = must(store_->read({KeyRange::under("/caravan/roll/heads/")}));
  step();
  StoredRoll stale = must(read_roll(*store_, "r1"));
  for (const auto& [key, entry] : backup.entries)
    must(store_->transact({.writes = {{key, entry.value}}}));
  stale.revision = Revision{raw(stale.revision) + 1000};  // Revisions go back in a restore.
  EXPECT_TRUE(must(has_changed(*store_, stale)));
  EXPECT_FALSE(must(write_roll(client_, stale, stepped(stale.roll))));
}

}  // namespace
}  // namespace caravan
