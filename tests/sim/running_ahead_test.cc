// A guest's process dies on the destination after leave, while etcd is away. No other copy can
// ever run, so the source runs its own before the round is settled.

#include "sim/formats.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class RunningAhead : public Stage {
 protected:
  void give_leave(const std::vector<Machine*>& without_etcd) {
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
    for (const Machine* const machine : without_etcd) ++etcd_cuts(*machine);
    release();
    AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  }

  void kill_one_after_leave(const std::vector<Machine*>& without_etcd) {
    ASSERT_NO_FATAL_FAILURE(give_leave(without_etcd));
    world.kill(copy(vms[0], destination));
    world.scheduler.sleep(100ms);
  }

  void expect_all_at_home() {
    cut_etcd(0);
    EXPECT_EQ(finish(), Migration::ABORTED);
    EXPECT_TRUE(live_on(source, vms, 5s));
    EXPECT_TRUE(read(vms[0], 1));
  }

  // The destination can neither withdraw its list, nor say in etcd that it refuses the guest.
  void kill_one_on_the_list() {
    start(vms, Options::POSTCOPY);
    const std::string round = round_id(move->id, options.commit_each() ? 1 : 0);
    ASSERT_TRUE(world.await([&] { return list_in(world.etcd, round).has_value(); }, 2s, 1us));
    ASSERT_THAT(*list_in(world.etcd, round), testing::Contains(vms[0]));
    Process& agent = destination.agent().process();
    ++agent.freezes;
    world.kill(copy(vms[0], destination));
    world.scheduler.sleep(50ms);
    ++etcd_cuts(destination);
    world.scheduler.thaw(agent);
    world.scheduler.sleep(1s);
    ASSERT_TRUE(list_in(world.etcd, round).has_value());
    ASSERT_TRUE(copy(vms[0], source).metadata().paused || write(vms[0], 1));
  }

  // The commit has won, and the source has no etcd with which to take the group back.
  void end_a_stopped_copy() {
    ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
    Process& stopped = copy(vms[0], destination).process();
    ++stopped.freezes;
    --etcd_cuts(destination);
    ASSERT_TRUE(world.await([&] { return copy(vms[0], source).may_execute(); }, 5s, 10ms));
    world.scheduler.thaw(stopped);
  }

  void restart_destinations_agent() {
    destination.kill_agent();
    --etcd_cuts(destination);
    destination.restart();
  }

  void expect_reclaimed() {
    EXPECT_EQ(finish(), Migration::ABORTED);
    EXPECT_THAT(move->ending->committed_vms(), testing::Not(testing::Contains(vms[0])));
    EXPECT_THAT(move->ending->quarantined_vms(), testing::Not(testing::Contains(vms[0])));
    EXPECT_TRUE(live_on(source, {vms[0]}, 1s));
    EXPECT_TRUE(read(vms[0], 1));
  }

  const Names vms = make_guests(2, 0.5);
};

TEST_F(RunningAhead, AGuestThatDiesAfterLeaveDoesNotWaitForEtcd) {
  ASSERT_NO_FATAL_FAILURE(kill_one_after_leave({&source, &destination}));
  for (const std::string& vm : vms) EXPECT_TRUE(write(vm, 1));
  world.scheduler.sleep(10s);
  for (const std::string& vm : vms) EXPECT_TRUE(write(vm, 2));
  expect_all_at_home();
}

TEST_F(RunningAhead, NorIfTheCommitHasWon) {
  ASSERT_NO_FATAL_FAILURE(kill_one_after_leave({&source}));
  ASSERT_FALSE(move->committed.empty());
  EXPECT_TRUE(write(vms[0], 1));
  expect_all_at_home();
}

TEST_F(RunningAhead, ItGoesOnUnderANewAgent) {
  ASSERT_NO_FATAL_FAILURE(kill_one_after_leave({&source, &destination}));
  EXPECT_TRUE(write(vms[0], 1));
  source.kill_agent();
  source.restart();
  world.scheduler.sleep(1s);
  EXPECT_TRUE(write(vms[0], 2));
  --etcd_cuts(source);
  EXPECT_TRUE(live_on(source, vms, 10s));
  expect_all_at_home();
}

// Unlike a copy that is lent, it may have died in the middle of a step.
TEST_F(RunningAhead, ItGetsNoNewProcessIfItDiesToo) {
  ASSERT_NO_FATAL_FAILURE(kill_one_after_leave({&source, &destination}));
  world.kill(copy(vms[0], source));
  world.scheduler.sleep(1s);
  EXPECT_FALSE(copy(vms[0], source).alive());
  cut_etcd(0);
  EXPECT_TRUE(live_on(source, {vms[1]}, 5s));
}

TEST_F(RunningAhead, NorIsItKeptInQuarantineThen) {
  ASSERT_NO_FATAL_FAILURE(kill_one_after_leave({&source}));
  world.kill(copy(vms[0], source));
  destination.crash();
  --etcd_cuts(source);
  EXPECT_TRUE(live_on(source, {vms[1]}, 5s));
  destination.restart();
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_TRUE(world.await([&] { return !source.agent().hypervisor().find(vms[0]); }, 5s, 10ms));
}

TEST_F(RunningAhead, AGuestThatIsRefusedDoesNotWaitEither) {
  options.set_commit_each(true);
  start({vms[0]}, Options::POSTCOPY);
  const auto listed = [&] { return list_in(world.etcd, round_id(move->id, 1)).has_value(); };
  ASSERT_TRUE(world.await(listed, 2s, 1us));
  ++etcd_cuts(source);
  world.kill_slowly(copy(vms[0], destination), 3s);
  world.scheduler.sleep(1s);
  EXPECT_TRUE(write(vms[0], 1));
  expect_all_at_home();
}

TEST_F(RunningAhead, ItStaysThoughTheDestinationsNextAgentCannotRefuseIt) {
  ASSERT_NO_FATAL_FAILURE(kill_one_on_the_list());
  restart_destinations_agent();
  expect_reclaimed();
}

TEST_F(RunningAhead, AlsoInARoundOfItsOwn) {
  options.set_commit_each(true);
  ASSERT_NO_FATAL_FAILURE(kill_one_on_the_list());
  restart_destinations_agent();
  expect_reclaimed();
}

TEST_F(RunningAhead, AndThoughBothAgentsAreNew) {
  ASSERT_NO_FATAL_FAILURE(kill_one_on_the_list());
  source.kill_agent();
  restart_destinations_agent();
  world.scheduler.sleep(5s);
  source.restart();
  expect_reclaimed();
}

TEST_F(RunningAhead, AndThoughTheOperatorGivesUpOnTheDestination) {
  ASSERT_NO_FATAL_FAILURE(kill_one_on_the_list());
  destination.crash();
  world.scheduler.sleep(2 * kSilenceLimit);
  ASSERT_TRUE(cancel(*move).ok());
  ASSERT_TRUE(await_operator());
  EXPECT_THAT(report().committed_vms(), testing::IsEmpty());
  EXPECT_THAT(report().quarantined_vms(), testing::ElementsAre(vms[1]));
  EXPECT_TRUE(copy(vms[0], source).is(Standing::kResident));
  ASSERT_TRUE(revive(source, vms[1]).ok());
  expect_reclaimed();
  --etcd_cuts(destination);
  destination.restart();
}

TEST_F(RunningAhead, APausedGuestStaysThoughBothAgentsAreNew) {
  ASSERT_TRUE(pause(source, vms[0], true).ok());
  ASSERT_NO_FATAL_FAILURE(kill_one_on_the_list());
  ASSERT_TRUE(copy(vms[0], source).metadata().runs_ahead);
  source.kill_agent();
  restart_destinations_agent();
  world.scheduler.sleep(5s);
  source.restart();
  finish();
  world.scheduler.sleep(5s);
  ASSERT_FALSE(copy(vms[0], source).metadata().quarantined);
  EXPECT_FALSE(copy(vms[0], source).may_execute());
  ASSERT_TRUE(pause(source, vms[0], false).ok());
  expect_reclaimed();
}

TEST_F(RunningAhead, ADestinationThatHasEndedNamesTheDeadWhenTheLinkIsBack) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  cut_link(1);
  world.kill(copy(vms[0], destination));
  --etcd_cuts(destination);
  ASSERT_TRUE(live_on(destination, {vms[1]}, 10s));
  world.scheduler.sleep(1s);
  cut_link(0);
  EXPECT_TRUE(world.await([&] { return copy(vms[0], source).may_execute(); }, 5s, 10ms));
  EXPECT_TRUE(write(vms[0], 1));
  --etcd_cuts(source);
  expect_reclaimed();
}

class RunningAheadOfAReboot : public RunningAhead {
 protected:
  bool all_run(Duration within) {
    const auto runs = [&](const std::string& vm) { return copy(vm, source).may_execute(); };
    return world.await([&] { return std::ranges::all_of(vms, runs); }, within, 10ms);
  }

  void reboot() {
    destination.crash();
    --etcd_cuts(destination);
    destination.restart();
  }
};

TEST_F(RunningAheadOfAReboot, ItsNewAgentNamesTheDeadOnceTheAbortHasWon) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  reboot();
  EXPECT_TRUE(all_run(4s));
  EXPECT_TRUE(write(vms[0], 1));
  expect_all_at_home();
}

TEST_F(RunningAheadOfAReboot, OrOnceItsListHasLeftThemOut) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  --etcd_cuts(destination);
  ASSERT_TRUE(world.await([&] { return !move->committed.empty(); }, 10s, 1us));
  ++etcd_cuts(destination);
  reboot();
  EXPECT_TRUE(all_run(4s));
  EXPECT_TRUE(write(vms[0], 1));
  expect_all_at_home();
}

// They may have run there.
TEST_F(RunningAheadOfAReboot, ButNoneThatTheLastAgentHadListed) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  --etcd_cuts(destination);
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 10s, 1us));
  ++etcd_cuts(destination);
  reboot();
  world.scheduler.sleep(10s);
  for (const std::string& vm : vms) EXPECT_FALSE(copy(vm, source).may_execute());
  cut_etcd(0);
}

TEST_F(RunningAhead, AGuestThatIsStoppedAfterLeaveDoesNotWaitForEtcd) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  EXPECT_TRUE(world.await([&] { return copy(vms[0], source).may_execute(); }, 5s, 10ms));
  world.scheduler.thaw(stopped);
  for (const std::string& vm : vms) EXPECT_TRUE(write(vm, 1));
  expect_all_at_home();
}

TEST_F(RunningAhead, NorOneThatIsStoppedWhileTheListIsOnItsWay) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 2s, 1us));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  world.scheduler.sleep(100ms);
  cut_etcd(1);
  EXPECT_TRUE(world.await([&] { return copy(vms[0], source).may_execute(); }, 4900ms, 10ms));
  world.scheduler.thaw(stopped);
  EXPECT_TRUE(write(vms[0], 1));
  expect_all_at_home();
}

TEST_F(RunningAhead, AStoppedProcessAndARedialPartNoGroup) {
  ASSERT_NO_FATAL_FAILURE(end_a_stopped_copy());
  cut_link(1);
  world.scheduler.sleep(2s);
  cut_link(0);
  world.scheduler.sleep(2 * kSilenceLimit);
  expect_all_at_home();
}

TEST_F(RunningAhead, NorDoesAReset) {
  ASSERT_NO_FATAL_FAILURE(end_a_stopped_copy());
  world.network.circuit_of(move->id)->reset();
  world.scheduler.sleep(2 * kSilenceLimit);
  expect_all_at_home();
}

TEST_F(RunningAhead, NorIsAStoppedProcessTakenOverAtAReset) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  --etcd_cuts(destination);
  ASSERT_TRUE(await_commit());
  world.scheduler.sleep(100ms);
  world.network.circuit_of(move->id)->reset();
  EXPECT_TRUE(world.await([&] { return copy(vms[0], source).may_execute(); }, 5s, 10ms));
  world.scheduler.thaw(stopped);
  expect_all_at_home();
}

TEST_F(RunningAhead, TheOthersRunInTimeIfTheSourcesAgentHasDied) {
  ASSERT_NO_FATAL_FAILURE(end_a_stopped_copy());
  source.kill_agent();
  EXPECT_TRUE(copy(vms[1], source).may_execute());
  world.scheduler.sleep(2 * kSilenceLimit);
  EXPECT_TRUE(copy(vms[1], source).may_execute());
  --etcd_cuts(source);
  source.restart();
  EXPECT_TRUE(live_on(source, vms, 10s));
}

TEST_F(RunningAhead, AStoppedProcessAndAShortCutPartNoGroup) {
  ASSERT_NO_FATAL_FAILURE(end_a_stopped_copy());
  cut_link(1);
  world.scheduler.sleep(2 * kSilenceLimit);
  for (const std::string& vm : vms) EXPECT_TRUE(write(vm, 1));
  cut_link(0);
  expect_all_at_home();
}

TEST_F(RunningAhead, NorIfTheSourceNeverHearsThatTheCopyWasEnded) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  --etcd_cuts(destination);
  const std::shared_ptr<Vm> there = destination.agent().hypervisor().find(vms[0]);
  ASSERT_TRUE(world.await([&] { return !there->runnable(); }, 5s, 100us));
  cut_link(1);
  world.scheduler.thaw(stopped);
  world.scheduler.sleep(2 * kSilenceLimit);
  cut_link(0);
  expect_all_at_home();
}

TEST_F(RunningAhead, AStoppedCopyIsKeptIfTheSourceHasDied) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  world.scheduler.sleep(1900ms);
  source.crash();
  world.scheduler.sleep(5s);
  world.scheduler.thaw(stopped);
  cut_etcd(0);
  EXPECT_TRUE(live_on(destination, vms, 10s));
  source.restart();
}

TEST_F(RunningAhead, AndIfWhatTheSourceSaidIsOld) {
  ASSERT_NO_FATAL_FAILURE(give_leave({&source, &destination}));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  world.scheduler.sleep(1s);
  held = [](const Crossing& crossing) { return crossing.forward; };
  world.scheduler.sleep(200ms);
  ++source.agent().process().freezes;
  world.scheduler.sleep(1800ms);
  release();
  world.scheduler.sleep(100ms);
  source.crash();
  world.scheduler.sleep(5s);
  world.scheduler.thaw(stopped);
  cut_etcd(0);
  EXPECT_TRUE(live_on(destination, vms, 10s));
  source.restart();
}

}  // namespace
}  // namespace caravan::sim
