// etcd goes away in the middle of a drain, before leave has been given. No host is in doubt, so
// every deadline holds.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Outage : public Stage {
 protected:
  void TearDown() override {
    cut_etcd(0);
    Stage::TearDown();
  }

  void start_and_lose_etcd() {
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kMap) > 0);
    cut_etcd(1);
  }

  // Returns with every guest audited and on loan, and only etcd's answer missing.
  void wait_on_loan() {
    ASSERT_NO_FATAL_FAILURE(start_and_lose_etcd());
    AWAIT(count(Kind::kDigests) == std::ssize(vms));
    world.scheduler.sleep(100ms);
    ASSERT_TRUE(all_on_loan());
    ASSERT_EQ(count(Kind::kLeave), 0);
  }

  // For longer than guests wait on loan.
  void wait_at_home() {
    ASSERT_NO_FATAL_FAILURE(start_and_lose_etcd());
    world.scheduler.sleep(6s);
    ASSERT_TRUE(live_on(source, vms, 0s));
    ASSERT_EQ(count(Kind::kLeave), 0);
  }

  bool all_on_loan() {
    return std::ranges::all_of(vms, [&](const std::string& vm) {
      return copy(vm, source).is(Standing::kLent) && copy(vm, destination).may_execute();
    });
  }
  bool all_answer() {
    return std::ranges::all_of(vms, [&](const std::string& vm) { return write(vm, 0); });
  }

  // Within this, it is not the wait for etcd that has sent the guests home.
  static constexpr Duration kHomeWithin = 1s;
  static_assert(kHomeWithin + 100ms < kRegistryWait);

  const Names vms = make_guests(kCrowd);
};

TEST_F(Outage, GuestsRunOnLoanUntilEtcdIsBackAndThenCommit) {
  ASSERT_NO_FATAL_FAILURE(wait_on_loan());
  EXPECT_TRUE(all_answer());
  ASSERT_TRUE(all_on_loan());
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_EQ(count(Kind::kRecall), 0);
}

TEST_F(Outage, ACutSendsTheGuestsHome) {
  ASSERT_NO_FATAL_FAILURE(wait_on_loan());
  cut_link(1);
  EXPECT_TRUE(live_on(source, vms, kHomeWithin));
  EXPECT_TRUE(all_answer());
  cut_link(0);
}

TEST_F(Outage, ADeadDestinationSendsTheGuestsHome) {
  ASSERT_NO_FATAL_FAILURE(wait_on_loan());
  destination.crash();
  EXPECT_TRUE(live_on(source, vms, kHomeWithin));
  EXPECT_TRUE(all_answer());
  destination.restart();
}

TEST_F(Outage, GuestsWaitOutALongOneAtHomeAndThenCommit) {
  ASSERT_NO_FATAL_FAILURE(wait_at_home());
  EXPECT_TRUE(all_answer());
  EXPECT_THAT(report().reason(), testing::HasSubstr("etcd"));
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Outage, ATimeoutThatPassesWhileGuestsWaitOnLoanEndsTheMigration) {
  options.set_timeout_ms(700);
  ASSERT_NO_FATAL_FAILURE(wait_on_loan());
  ASSERT_LT(world.scheduler.now() - move->started, 700ms);
  world.scheduler.sleep(move->started + 950ms - world.scheduler.now());
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("timed out"));
  EXPECT_EQ(count(Kind::kLeave), 0);
}

TEST_F(Outage, TheTimeoutIsKept) {
  options.set_timeout_ms(12'000);
  ASSERT_NO_FATAL_FAILURE(wait_at_home());
  EXPECT_TRUE(live_on(source, vms, 6500ms));
  world.scheduler.sleep(20s);
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("timed out"));
}

TEST_F(Outage, ASourceWithNoFramesForALoanDoesNotLeaveItsGuestsStopped) {
  fill(source, 0);
  ASSERT_NO_FATAL_FAILURE(wait_at_home());
  for (const std::string& vm : vms) EXPECT_TRUE(read(vm, 0)) << vm;
}

TEST_F(Outage, GuestsWithoutALoanRunWithinASecondThoughTheDestinationStandsStillToo) {
  fill(source, 0);
  start(vms, Options::PRECOPY);
  ASSERT_TRUE(world.await([&] { return count(Kind::kHandover) > 0; }, 5s, 10us));
  etcd_cuts(source) = 1;
  Process& agent = destination.agent().process();
  ++agent.freezes;
  world.scheduler.sleep(kWithinLease);
  world.scheduler.thaw(agent);
  ASSERT_TRUE(copy(vms[0], source).is(Standing::kLent));
  EXPECT_TRUE(live_on(source, vms, kHomeWithin - kWithinLease));
  EXPECT_EQ(count(Kind::kDigests), std::ssize(vms));
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Outage, GuestsWithoutALoanStillCommitIfEtcdIsOnlySlow) {
  fill(source, 0);
  std::optional<Time> outage_at;
  held = [&](const Crossing& crossing) {
    if (crossing.header.has_handover()) outage_at = world.scheduler.now();
    etcd_cuts(source) = outage_at && world.scheduler.now() < *outage_at + 800ms;
    return false;
  };
  start(vms, Options::PRECOPY);
  ASSERT_TRUE(world.await([&] { return move->ending.has_value(); }, 30s, 10ms));
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim
