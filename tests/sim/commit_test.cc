// What can happen between the leave to commit and the release of the source.

#include "migration/protocol/timing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Commit : public Stage {
 protected:
  // Returns with the leave on the wire, where it stays until `release`.
  void start_and_hold_leave() {
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
  }

  const Names vms = make_guests(2);
};

TEST_F(Commit, ADestinationThatComesBackEmptyHoldsNothingWhileItWaitsForEtcd) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  destination.crash();
  destination.restart();
  // It loses etcd as soon as it has taken up the migration, if that is anything to see.
  world.scheduler.sleep(2ms);
  world.await([&] { return destination.agent().hypervisor().has_reclaimables(); }, 100ms, 10us);
  ++etcd_cuts(destination);

  world.scheduler.sleep(10s);
  EXPECT_EQ(Deadlines::find_leftovers(destination), "");
  --etcd_cuts(destination);
}

TEST_F(Commit, TheTimeBeforeThereIsALinkIsNotThePeersSilence) {
  const Duration usual = std::exchange(world.etcd.latency, 400ms);
  start(vms, Options::POSTCOPY);
  int& cuts = world.network.wire(source.name(), destination.name()).cuts;
  ++cuts;
  world.scheduler.sleep(kSilenceLimit + 50ms);
  --cuts;
  world.etcd.latency = usual;
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Commit, AGuestThatIsStillExitingIsNotConfirmedAndTheGroupGoesBackWhole) {
  start_and_hold_leave();
  release();
  world.kill_slowly(copy(vms[0], destination), 3s);
  EXPECT_EQ(finish(), api::Migration::ABORTED);

  EXPECT_THAT(move->ending->committed_vms(), testing::IsEmpty());
  for (const std::string& vm : vms) EXPECT_TRUE(copy(vm, source).is(Standing::kResident));
}

TEST_F(Commit, ADestinationThatDiesAsItWinsIsNeverCalledCommittedAndNeedsNoOperator) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(write(vms[0], 0));
  ASSERT_TRUE(await_commit());
  const Time died_at = world.scheduler.now();
  destination.kill_agent();
  destination.crash();
  AWAIT(report().state() == api::Migration::UNCONFIRMED);
  EXPECT_THAT(report().committed_vms(), testing::IsEmpty());

  EXPECT_TRUE(live_on(source, vms, died_at + 1s - world.scheduler.now()));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->committed_vms(), testing::IsEmpty());
  EXPECT_TRUE(read(vms[0], 0));
  destination.restart();
}

TEST_F(Commit, TheSourceKeepsItsCopiesIfTheDestinationDiesWithItsConfirmation) {
  start_and_hold_leave();
  release();
  held = every(Kind::kWord);
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 1s, 10us));
  destination.crash();
  world.scheduler.sleep(20s);
  EXPECT_EQ(report().state(), api::Migration::UNCONFIRMED);

  destination.restart();
  finish();
  EXPECT_THAT(move->ending->quarantined_vms(), testing::UnorderedElementsAreArray(vms));
  for (const std::string& vm : vms) EXPECT_TRUE(copy(vm, source).is(Standing::kLent));
}

TEST_F(Commit, ARestartOfTheSourceUndoesNeitherAQuarantineNorItsLastWord) {
  start_and_hold_leave();
  release();
  held = every(Kind::kWord);
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 1s, 10us));
  destination.crash();
  world.scheduler.sleep(10s);
  ASSERT_TRUE(source
                  .call([&](Agent& agent) {
                    return agent.migrations().cancel(move->id, "cancelled").status();
                  })
                  .ok());
  ASSERT_TRUE(await_operator());

  source.kill_agent();
  source.restart();
  ASSERT_TRUE(world.await([&] { return !move->outbounds().empty(); }, 5s, 10us));
  const auto retracted = [&] {
    return !awaits_operator(report()) || report().quarantined_vms_size() != std::ssize(vms);
  };
  EXPECT_FALSE(world.await(retracted, 20s, 1ms));
  destination.restart();
}

TEST_F(Commit, ADestinationThatFreezesAsItWinsRunsNothingWhenItThaws) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  ++destination.agent().process().freezes;
  EXPECT_TRUE(live_on(source, vms, 5s));
  ASSERT_TRUE(write(vms[0], 0));

  world.scheduler.thaw(destination.agent().process());
  const auto given_up = [&](const std::string& vm) {
    return copy(vm, destination).metadata().standing == Standing::kGone;
  };
  ASSERT_TRUE(world.await([&] { return std::ranges::all_of(vms, given_up); }, 100ms));
  world.scheduler.sleep(1ms);  // Their processes send clients home for exactly 2 s more.
  AWAIT(destination.copies(&Copy::alive).empty());
  EXPECT_EQ(finish(), api::Migration::ABORTED);
}

TEST_F(Commit, TheSourceMayBeSwitchedOffTheMomentThatItSaysCommitted) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  ++etcd_cuts(destination);
  world.scheduler.spawn([&] {
    world.scheduler.sleep(200ms);
    --etcd_cuts(destination);
  });
  ASSERT_TRUE(world.await([&] { return report().state() == api::Migration::COMMITTED; }, 2s));
  source.crash();
  EXPECT_TRUE(live_on(destination, vms, 100ms));
  source.restart();
}

TEST_F(Commit, ADestinationWithLeaveCommitsThoughItsSourceHasCrashed) {
  start_and_hold_leave();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  source.crash();
  world.scheduler.sleep(10s);
  --etcd_cuts(destination);
  EXPECT_TRUE(live_on(destination, vms, 2s));
  source.restart();
}

TEST_F(Commit, ASourceThatComesBackEmptyDoesNotAbortWhatMayBeTheOnlyCopy) {
  start_and_hold_leave();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  source.crash();
  source.restart();
  world.scheduler.sleep(20s);
  --etcd_cuts(destination);
  EXPECT_TRUE(live_on(destination, vms, 2s));
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Commit, ASourceThatComesBackWithPartOfTheGroupDoesNotAbortTheOnlyCopyOfTheRest) {
  start_and_hold_leave();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  source.kill_agent();
  world.kill(copy(vms[0], source));
  source.restart();
  world.scheduler.sleep(1s);
  --etcd_cuts(destination);
  EXPECT_TRUE(live_on(destination, {vms[0]}, 10s));
}

TEST_F(Commit, ASourceThatComesBackWithPartOfTheGroupRunsThatThoughTheDestinationIsDead) {
  start_and_hold_leave();
  destination.crash();
  source.kill_agent();
  world.kill(copy(vms[0], source));
  source.restart();
  EXPECT_TRUE(live_on(source, {vms[1]}, 2s));
  destination.restart();
  EXPECT_EQ(finish(), api::Migration::ABORTED);
}

TEST_F(Commit, ANewAgentOnTheDestinationDoesNotAbortWhatMayBeTheOnlyCopy) {
  start_and_hold_leave();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  source.crash();
  destination.kill_agent();
  --etcd_cuts(destination);
  destination.restart();
  EXPECT_TRUE(live_on(destination, vms, 2s));
  source.restart();
}

TEST_F(Commit, AGuestThatDiesInDoubtGoesHomeThoughOnlyTheSourceReachesEtcd) {
  start_and_hold_leave();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  world.kill(copy(vms[0], destination));
  EXPECT_TRUE(live_on(source, vms, 1s));
  --etcd_cuts(destination);
}

TEST_F(Commit, TheSourceDoesNotWaitForAListThatIsHeldBack) {
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  world.kill(copy(vms[0], destination));
  EXPECT_TRUE(live_on(source, vms, kConfirmationWait / 2));
}

TEST_F(Commit, AGuestThatIsOnlyFrozenIsConfirmedIfItsCopyMayBeTheOnlyOne) {
  start_and_hold_leave();
  Copy& frozen = copy(vms[0], destination);
  ++frozen.process().freezes;
  release();
  ASSERT_TRUE(await_commit());
  source.crash();
  EXPECT_TRUE(live_on(destination, vms, 5s));
  world.scheduler.thaw(frozen.process());
  source.restart();
}

TEST_F(Commit, AGuestThatWasDeletedByForceOnTheWayDoesNotArrive) {
  start_and_hold_leave();
  remove_by_force(world, vms[0]);
  etcd_cuts(source) = 1;  // If it read of the deletion before it had the word, it would abort.
  release();
  AWAIT(!copy(vms[1], source).is(Standing::kLent));
  world.scheduler.sleep(100ms);  // Until etcd has that word too.
  etcd_cuts(source) = 0;
  EXPECT_EQ(finish(), api::Migration::COMMITTED);

  world.scheduler.sleep(1min);
  EXPECT_EQ(world.etcd.truth().vm(vms[0]).status().code(), Code::kNotFound);
  EXPECT_FALSE(copy(vms[0], destination).alive());
  EXPECT_TRUE(source.agent().hypervisor().vms().empty());
  EXPECT_TRUE(copy(vms[1], destination).is(Standing::kResident));
}

TEST_F(Commit, AGuestThatIsDeletedWhileItsHostReadsTheRecordsEndsAtOnce) {
  const Names doomed = make_guests(40);
  source.kill_agent();
  world.etcd.latency = 50ms;
  source.restart();
  for (const std::string& vm : doomed) {
    remove_by_force(world, vm);
    world.scheduler.spawn([&, vm] {
      world.scheduler.sleep(kAliveInterval);
      EXPECT_FALSE(copy(vm, source).alive()) << vm;
    });
    world.scheduler.sleep(50ms);
  }
  world.scheduler.sleep(kAliveInterval);
}

}  // namespace
}  // namespace caravan::sim
