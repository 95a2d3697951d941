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
    world.scheduler.sleep(6s);
    EXPECT_EQ(count(Kind::kLeave), 0);
  }

  bool all_answer() {
    return std::ranges::all_of(vms, [&](const std::string& vm) { return write(vm, 0); });
  }

  const Names vms = make_guests(kCrowd);
};

TEST_F(Outage, GuestsRunOnLoanUntilEtcdIsBackAndThenCommit) {
  start_and_lose_etcd();
  EXPECT_TRUE(all_answer());
  EXPECT_THAT(report().reason(), testing::HasSubstr("etcd"));
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Outage, ACutSendsTheGuestsHome) {
  start_and_lose_etcd();
  cut_link(1);
  EXPECT_TRUE(live_on(source, vms, 5s));
  EXPECT_TRUE(all_answer());
  cut_link(0);
}

TEST_F(Outage, ADeadDestinationSendsTheGuestsHome) {
  start_and_lose_etcd();
  destination.crash();
  EXPECT_TRUE(live_on(source, vms, 5s));
  EXPECT_TRUE(all_answer());
  destination.restart();
}

TEST_F(Outage, TheTimeoutIsKept) {
  options.set_timeout_ms(12'000);
  start_and_lose_etcd();
  EXPECT_TRUE(live_on(source, vms, 6500ms));
  world.scheduler.sleep(20s);
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("timed out"));
}

TEST_F(Outage, ASourceWithNoFramesForALoanDoesNotLeaveItsGuestsStopped) {
  fill(source, 0);
  start_and_lose_etcd();
  for (const std::string& vm : vms) EXPECT_TRUE(read(vm, 0)) << vm;
}

}  // namespace
}  // namespace caravan::sim
