// What a migration waits for, and for how long.

#include "migration/protocol/timing.h"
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
  void start_paused() {
    start(vms, Options::PRECOPY);
    AWAIT(count(Kind::kReady) > 0);
    pause();
  }
  void pause() {
    const auto pause = [&](Agent& agent) {
      return agent.migrations().pause(move->id, "me").status();
    };
    ASSERT_TRUE(source.call(pause).ok());
  }
  void resume() {
    const auto resume = [&](Agent& agent) { return agent.migrations().resume(move->id).status(); };
    EXPECT_TRUE(source.call(resume).ok());
  }
  Circuit& circuit() { return *world.network.circuit_of(move->id); }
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
  start_paused();
  for (int cuts = 0; cuts < 2; ++cuts) {
    world.scheduler.sleep(1s);
    cut_link(1);
    world.scheduler.sleep(25s);
    cut_link(0);
  }
  world.scheduler.sleep(1s);
  resume();
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Waiting, APauseHoldsBackWhatARecalledGuestHadAskedFor) {
  const Names sharers = make_guests(1);
  held = [](const Crossing& crossing) { return crossing.header.has_fetch(); };
  bandwidth_bits_per_s = 1'000'000;
  start(sharers, Options::POSTCOPY);
  AWAIT(report().vms_lent() == 1);
  std::ignore = read(sharers[0], 31, 100ms);
  AWAIT(count(Kind::kFetch) > 0);
  pause();
  AWAIT(report().waits_for() == Migration::OPERATOR);
  const uint64_t sent = report().shared_frames_sent();
  release();
  world.scheduler.sleep(1s);
  EXPECT_EQ(report().shared_frames_sent(), sent);
  resume();
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Waiting, OneThatWaitsForEtcdOutlastsManyShortCuts) {
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kReady) > 0);
  ++etcd_cuts(source);
  world.scheduler.sleep(10s);
  for (int resets = 0; resets < 12 && !move->ending; ++resets) {
    circuit().reset();
    world.scheduler.sleep(4s);
  }
  --etcd_cuts(source);
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Waiting, TheEndDoesNotWaitForADial) {
  start_cut_off();
  world.scheduler.sleep(100ms);
  ASSERT_TRUE(cancel(*move).ok());
  EXPECT_TRUE(ends_within(500ms));
  cut_link(0);
}

TEST_F(Waiting, ADialThatHalfSucceedsIsNotTheSourcesDeath) {
  start_paused();
  ++etcd_cuts(source);
  cut_link(1);
  world.scheduler.sleep(8s);
  world.network.on_dialled = [&](const wire::Hello&) {
    circuit().reset();
    world.scheduler.sleep(2 * kSilenceLimit);
  };
  cut_link(0);
  world.scheduler.sleep(1s);
  world.network.on_dialled = [](const wire::Hello&) {};
  world.scheduler.sleep(8s);
  --etcd_cuts(source);
  resume();
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Waiting, NorIsALinkThatIsClosedJustBeforeTheNextComes) {
  start_paused();
  ++etcd_cuts(source);
  world.scheduler.sleep(8s);
  circuit().reset();
  world.scheduler.sleep(5ms);
  cut_link(1);
  world.scheduler.sleep(1s);
  cut_link(0);
  world.scheduler.sleep(1s);
  --etcd_cuts(source);
  resume();
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Waiting, HostsInDoubtDialAgainThoughTheMigrationWouldNotWait) {
  options.set_resume_within_ms(0);
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  cut_etcd(1);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  circuit().reset();
  world.scheduler.sleep(2s);
  EXPECT_TRUE(write(vms[0], 0));
  cut_etcd(0);
  finish();
}

TEST_F(Waiting, NoLeaveIsGivenToADestinationThatKnowsEtcdToBeAway) {
  start_paused();
  ++etcd_cuts(destination);
  world.scheduler.sleep(8s);
  resume();
  world.scheduler.sleep(2 * caravan::kPatience);
  EXPECT_EQ(count(Kind::kLeave), 0);
  EXPECT_EQ(report().waits_for(), Migration::ETCD);
  EXPECT_TRUE(live_on(source, vms, 0s));
  --etcd_cuts(destination);
  EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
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
