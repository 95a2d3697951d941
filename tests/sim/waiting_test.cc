// What a migration waits for, and for how long.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using testing::HasSubstr;
using testing::Not;

class Waiting : public Stage {
 protected:
  void start_cut_off() {
    start(vms, Options::POSTCOPY);
    cut_link(1);
  }
  Duration age() { return world.scheduler.now() - move->started; }
  bool ends_within(Duration limit) {
    return world.await([&] { return move->ending.has_value(); }, limit, 10ms);
  }

  const Names vms = make_guests(2, 0.5);
};

TEST_F(Waiting, ACutBeforeTheFirstLinkOnlySuspends) {
  start_cut_off();
  world.scheduler.sleep(10s);
  EXPECT_EQ(report().state(), Migration::SUSPENDED);
  EXPECT_THAT(report().reason(), HasSubstr("cannot reach host"));
  cut_link(0);
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Waiting, SoDoesOneThatLetsTheDestinationHearTheFirstCall) {
  start(vms, Options::POSTCOPY);
  ++world.network.wire(destination.name(), source.name()).cuts;
  world.scheduler.sleep(10s);
  cut_link(0);
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Waiting, AFirstLinkThatNeverComesIsARefusal) {
  start_cut_off();
  EXPECT_EQ(finish(), Migration::REFUSED);
  EXPECT_GE(age(), kDefaultResumeWithin);
  cut_link(0);
}

TEST_F(Waiting, ASilentDestinationThatEtcdHasLostTooIsNotWaitedFor) {
  start_cut_off();
  ++etcd_cuts(destination);
  EXPECT_EQ(finish(), Migration::REFUSED);
  EXPECT_LT(age(), 10s);
  --etcd_cuts(destination);
  cut_link(0);
}

TEST_F(Waiting, APlainCutIsNotBlamedOnTheMtu) {
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kFrames) > 0);
  cut_link(1);
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), Not(HasSubstr("MTU")));
  cut_link(0);
}

TEST_F(Waiting, APausedMigrationOutlastsEachOfTwoCuts) {
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kReady) > 0);
  ASSERT_TRUE(
      source.call([&](Agent& agent) { return agent.migrations().pause(move->id, "me").status(); })
          .ok());
  for (int cuts = 0; cuts < 2; ++cuts) {
    world.scheduler.sleep(1s);
    cut_link(1);
    world.scheduler.sleep(25s);
    cut_link(0);
  }
  world.scheduler.sleep(1s);
  ASSERT_TRUE(
      source.call([&](Agent& agent) { return agent.migrations().resume(move->id).status(); }).ok());
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Waiting, RoundsThatAreAbortedOneAfterAnotherAreNoProgress) {
  options.set_commit_each(true);
  Time late_until{};
  uint32_t round = 0;
  held = [&](const Crossing& crossing) {
    if (!crossing.header.has_leave()) return false;
    if (const uint32_t its = crossing.header.leave().round(); std::exchange(round, its) != its)
      late_until = world.scheduler.now() + 2 * kShortestLease;
    return world.scheduler.now() < late_until;
  };
  start(vms, Options::POSTCOPY);
  EXPECT_TRUE(ends_within(2 * caravan::kPatience));
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), HasSubstr("no nearer"));
  EXPECT_GT(round, 10);
}

TEST_F(Waiting, AnOfferThatIsNeverAnsweredEndsTheMigrationThoughHeartbeatsGoOn) {
  destination.on_unlock = [this] {
    while (world.scheduler.thread_name() == "work" && !move->ending) world.scheduler.sleep(10ms);
  };
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(ends_within(caravan::kPatience + 5s));
  EXPECT_THAT(move->ending->reason(), HasSubstr("has not answered the offer"));
}

}  // namespace
}  // namespace caravan::sim
