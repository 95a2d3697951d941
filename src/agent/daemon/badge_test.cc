#include "agent/daemon/badge.h"

#include <sched.h>

#include <fstream>
#include <thread>

#include "base/testing.h"
#include "registry/calls/host_calls.h"
#include "registry/registry_testing.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

class Namesake : public testing::Test {
 protected:
  Status starts(Whereabouts last_agent, const Residents& residents = {}) {
    return confirm_machine(agent_, options_, residents, [&](Endpoint) { return last_agent; });
  }

  const ScratchFolder folder_;
  const AgentOptions options_{.name = "a", .state_dir = folder_.path()};
  const std::shared_ptr<Store> store_ = std::make_shared<MemoryStore>();
  Registry registry_{store_};
  HostCalls calls_{store_};
  HostRegistry agent_{"a", calls_.channel()};
  const Incarnation a_ = must(registry_.register_host(host_at("a", "192.0.2.1:7400")));
};

TEST_F(Namesake, CannotTakeAHostWhoseAgentStillAnswers) {
  remember_badge(options_, "badge");
  EXPECT_THAT(starts(Whereabouts::kAnswersElsewhere),
              FailsWith(Code::kAlreadyExists, "already has an agent"));
}

TEST_F(Namesake, CanTakeASilentHostOnlyIfThatIsEmpty) {
  must(starts(Whereabouts::kSilentElsewhere));
  must(registry_.add_vms(a_, group_on(a_, 1)));
  EXPECT_THAT(starts(Whereabouts::kSilentElsewhere),
              FailsWith(Code::kAlreadyExists, "is another machine"));
}

TEST_F(Namesake, IsNoneIfItHasTheHostsAddress) {
  must(registry_.add_vms(a_, group_on(a_, 1)));
  must(starts(whereabouts_of(must(Endpoint::parse("127.0.0.1:7400")))));
}

TEST_F(Namesake, GainsNothingByVmsOtherThanTheHosts) {
  auto vms = group_on(a_, 2);
  vms[1].set_uid(2);
  must(registry_.add_vms(a_, vms));
  const Residents here{{VmId{vms[0].uid() + 100}, Epoch{vms[0].epoch()}},
                       {VmId{vms[1].uid()}, Epoch{vms[1].epoch() + 2}}};
  const Status refusal = starts(Whereabouts::kSilentElsewhere, here);
  EXPECT_THAT(refusal, FailsWith(Code::kAlreadyExists, "is another machine"));
  EXPECT_THAT(message_of(refusal), testing::Not(testing::HasSubstr("host delete")));
}

TEST_F(Namesake, IsNoneIfItHasOneOfTheHostsVmsAndHasLostAnother) {
  auto vms = group_on(a_, 2);
  vms[1].set_uid(2);
  must(registry_.add_vms(a_, vms));
  const Residents here{{VmId{vms[1].uid()}, Epoch{vms[1].epoch()}}};
  EXPECT_TRUE(starts(Whereabouts::kSilentElsewhere, here).ok());
}

// The record is a snapshot's. Since then the VM has left, and has come back to a machine that
// replaced the host.
TEST_F(Namesake, IsNoneIfItHasReplacedTheHostSinceTheSnapshot) {
  const auto vms = group_on(a_, 1);
  must(registry_.add_vms(a_, vms));
  const Residents here{{VmId{vms[0].uid()}, Epoch{vms[0].epoch() + 2}}};
  const Status start = starts(Whereabouts::kSilentElsewhere, here);
  EXPECT_TRUE(start.ok()) << message_of(start);
}

TEST_F(Namesake, GainsNothingByAnEarlierCopyOfTheHostsVm) {
  auto vms = group_on(a_, 1);
  vms[0].set_epoch(3);
  must(registry_.add_vms(a_, vms));
  EXPECT_THAT(starts(Whereabouts::kSilentElsewhere, {{VmId{vms[0].uid()}, Epoch{1}}}),
              FailsWith(Code::kAlreadyExists, "is another machine"));
}

TEST_F(Namesake, GainsNothingByACopyOfTheStateFolder) {
  records::Host record = host_at("a", "192.0.2.1:7400");
  record.set_badge("badge");
  const Incarnation a = must(registry_.register_host(record));
  must(registry_.add_vms(a, group_on(a, 1)));
  remember_badge(options_, "badge");
  EXPECT_THAT(starts(Whereabouts::kSilentElsewhere),
              FailsWith(Code::kAlreadyExists, "is another machine"));
}

TEST_F(Namesake, GainsNothingByTheSameAddressInAnotherNetwork) {
  records::Host record = host_at("b", "127.0.0.1:0");
  record.set_network("of the original");
  must(registry_.register_host(record));
  must(registry_.register_host(record));
  record.set_network(this_network());
  EXPECT_THAT(registry_.register_host(record), FailsWith(Code::kAlreadyExists, "has an agent"));

  HostRegistry clone("b", calls_.channel());
  EXPECT_TRUE(last_agent_may_be_gone(clone, {.name = "b"}, 10s));
  EXPECT_FALSE(last_agent_may_be_gone(clone, {.name = "b"}, 2min));
}

TEST(Whereabouts, AnAddressThatCanBeBoundNeedNotBeThisMachines) {
  std::optional<Whereabouts> found;
  std::thread([&] {
    if (::unshare(CLONE_NEWNET) == 0 &&
        (std::ofstream("/proc/sys/net/ipv4/ip_nonlocal_bind") << 1).flush())
      found = whereabouts_of(must(Endpoint::parse("192.0.2.1:7400")));
  }).join();
  if (!found) GTEST_SKIP() << "it needs the right to make a network";
  EXPECT_EQ(found, Whereabouts::kSilentElsewhere);
}

TEST(Token, DiffersBetweenContainersThatAgreeInAllElse) {
  HostCalls calls(std::make_shared<MemoryStore>());
  HostRegistry registry("a", calls.channel());
  const AgentOptions options{.name = "a", .state_dir = "/var/lib/caravan"};
  std::optional<std::string> other;
  std::thread([&] {
    if (::unshare(CLONE_NEWNET) == 0) other = must(recorded_badge(registry, options, {}));
  }).join();
  if (!other) GTEST_SKIP() << "it needs the right to make a network namespace";
  EXPECT_NE(must(recorded_badge(registry, options, {})), *other);
}

}  // namespace
}  // namespace caravan
