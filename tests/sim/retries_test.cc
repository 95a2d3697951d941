// A round that is aborted for want of a lease need not end its migration.

#include "migration/protocol/timing.h"
#include "sim/formats.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Retries : public Stage {
 protected:
  // Returns with the leave on the wire, where it stays until `release`.
  void start_and_hold_leave() {
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
  }

  // Returns with the link cut, and the destination in doubt and without etcd.
  void retract_behind_the_destinations_back() {
    start_and_hold_leave();
    ++etcd_cuts(destination);
    release();
    AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
    cut_link(1);
    EXPECT_TRUE(live_on(source, vms, 1s));
    EXPECT_TRUE(write(vms[0], 0));
  }

  const Names vms = make_guests(2);
};

TEST_F(Retries, ARoundThatACutAbortsIsTriedAgain) {
  options.set_commit_each(true);
  start_and_hold_leave();
  cut_link(1);
  EXPECT_TRUE(live_on(source, vms, 1s));
  EXPECT_TRUE(write(vms[0], 0));
  world.scheduler.sleep(5s);
  cut_link(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_TRUE(read(vms[0], 0));
}

// The source grants leases again, and runs guests whose leave the destination takes to stand.
TEST_F(Retries, ARoundThatIsAbortedBehindTheDestinationsBackRunsThereNoMore) {
  options.set_commit_each(true);
  start_and_hold_leave();
  ++etcd_cuts(destination);
  release();
  const auto in_doubt = [&](const std::string& each) {
    return copy(each, destination).is(Standing::kInDoubt);
  };
  AWAIT(std::ranges::any_of(vms, in_doubt));
  const std::string vm = *std::ranges::find_if(vms, in_doubt);  // Either may pass its audit first.
  cut_link(1);
  EXPECT_TRUE(live_on(source, vms, 1s));
  EXPECT_TRUE(write(vm, 0));
  cut_link(0);
  world.scheduler.sleep(1s);
  EXPECT_FALSE(copy(vm, destination).may_execute());
  EXPECT_TRUE(copy(vm, destination).is(Standing::kInDoubt));

  --etcd_cuts(destination);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_TRUE(read(vm, 0));
}

TEST_F(Retries, RoundsThatAreAbortedOneAfterAnotherAreNoProgress) {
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
  EXPECT_TRUE(world.await([&] { return move->ending.has_value(); }, 2 * caravan::kPatience, 10ms));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("no nearer"));
  EXPECT_GT(round, 10);
}

TEST_F(Retries, AWholeGroupThatACutAbortsIsTriedAgain) {
  start_and_hold_leave();
  cut_link(1);
  EXPECT_TRUE(live_on(source, vms, 1s));
  world.scheduler.sleep(2s);
  cut_link(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Retries, ADrainThatARestartHasAbortedIsNotCalledRefusedAfterwards) {
  world.network.wire(source.name(), destination.name()).latency = 100ms;
  start(vms, Options::POSTCOPY);
  world.scheduler.sleep(50ms);
  ++source.agent().process().freezes;
  destination.kill_agent();
  destination.restart();
  ASSERT_TRUE(world.await([&] { return outcome_in(world.etcd, move->id).has_value(); }, 20s, 10ms));
  world.scheduler.sleep(100ms);
  world.scheduler.thaw(source.agent().process());
  finish();
  world.scheduler.sleep(5s);
  EXPECT_EQ(report().state(), api::Migration::ABORTED) << report().reason();
}

TEST_F(Retries, ALeaveThatComesAfterItsRetractionCommitsNothing) {
  start_and_hold_leave();
  EXPECT_TRUE(live_on(source, vms, 1s));
  EXPECT_TRUE(write(vms[0], 0));
  release();
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_EQ(retractions_in(world.etcd, move->id), 1);
  EXPECT_TRUE(read(vms[0], 0));
}

// The next leave has made etcd call that host the destination again.
TEST_F(Retries, NorDoesACommitOfThatAttemptWhichLandsAfterTheNextLeave) {
  start_and_hold_leave();
  ASSERT_TRUE(live_on(source, vms, 1s));
  held = [](const Crossing& crossing) { return crossing.header.leave().attempt() == 1; };
  ASSERT_TRUE(world.await([&] { return count(Kind::kLeave) == 2; }, 10s, 1ms));
  const Result<std::optional<Outcome>> outcome =
      destination.agent().host().registry.settle_attempt(move->id, Outcome::kCommit, 0);
  ASSERT_TRUE(outcome.ok());
  EXPECT_EQ(*outcome, std::nullopt);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Retries, AGroupWhoseLeaveIsRetractedBehindTheDestinationsBackRunsThereNoMore) {
  ASSERT_NO_FATAL_FAILURE(retract_behind_the_destinations_back());
  cut_link(0);
  world.scheduler.sleep(1s);
  EXPECT_FALSE(copy(vms[0], destination).may_execute());
  EXPECT_TRUE(copy(vms[0], destination).is(Standing::kInDoubt));

  --etcd_cuts(destination);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_TRUE(read(vms[0], 0));
}

// The link is back before the destination hears from etcd, and no receipt will ever come.
TEST_F(Retries, ACheckpointOfAGuestThatIsHomeAgainIsNotOverdue) {
  start_and_hold_leave();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  cut_link(1);
  EXPECT_FALSE(client(vms[0]).write(1, 100ms));
  EXPECT_TRUE(live_on(source, vms, 1s));
  EXPECT_TRUE(write(vms[0], 0));
  cut_link(0);
  world.scheduler.sleep(3s);

  --etcd_cuts(destination);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  EXPECT_TRUE(read(vms[0], 0));
}

TEST_F(Retries, ADrainThatWaitsInVainForTheDestinationsEtcdSaysSo) {
  ASSERT_NO_FATAL_FAILURE(retract_behind_the_destinations_back());
  cut_link(0);
  world.scheduler.sleep(4s);
  EXPECT_THAT(report().reason(), testing::HasSubstr("etcd"));
  EXPECT_TRUE(world.await([&] { return move->ending.has_value(); }, 2 * caravan::kPatience, 10ms));

  --etcd_cuts(destination);
  ASSERT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_TRUE(read(vms[0], 0));
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("etcd"));
}

TEST_F(Retries, ButEtcdIsNotBlamedForAProcessThatWillNotStop) {
  ASSERT_NO_FATAL_FAILURE(retract_behind_the_destinations_back());
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  --etcd_cuts(destination);
  cut_link(0);
  world.scheduler.sleep(4s);
  EXPECT_THAT(report().reason(), testing::Not(testing::HasSubstr("etcd")));
  world.scheduler.thaw(stopped);
  EXPECT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
}

TEST_F(Retries, ANewAgentCannotCommitOnALeaveThatWasRetracted) {
  ASSERT_NO_FATAL_FAILURE(retract_behind_the_destinations_back());
  destination.kill_agent();
  --etcd_cuts(destination);
  destination.restart();
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_TRUE(world.await([&] { return destination.copies(&Copy::alive).empty(); }, 5s));
  EXPECT_TRUE(read(vms[0], 0));
}

TEST_F(Retries, ButItCommitsOnThatOfTheNextAttemptIfTheSourceHasDied) {
  start_and_hold_leave();
  ASSERT_TRUE(live_on(source, vms, 1s));
  EXPECT_TRUE(write(vms[0], 0));
  held = [](const Crossing& crossing) { return crossing.header.leave().attempt() == 1; };
  ASSERT_TRUE(world.await([&] { return count(Kind::kLeave) == 2; }, 10s, 1ms));
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[1], destination).is(Standing::kInDoubt));
  source.crash();
  destination.kill_agent();
  --etcd_cuts(destination);
  destination.restart();
  EXPECT_TRUE(live_on(destination, vms, 10s));
  source.restart();
}

TEST_F(Retries, TheListOfASecondAttemptCanBeWithdrawn) {
  start_and_hold_leave();
  ASSERT_TRUE(live_on(source, vms, 1s));
  EXPECT_TRUE(write(vms[0], 0));
  release();
  ASSERT_TRUE(world.await([&] { return count(Kind::kLeave) == 2; }, 10s, 10us));
  ASSERT_TRUE(world.await([&] { return list_in(world.etcd, move->id).has_value(); }, 2s, 1us));
  world.kill(copy(vms[0], destination));
  EXPECT_TRUE(live_on(source, vms, 1s));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->committed_vms(), testing::IsEmpty());
  EXPECT_TRUE(read(vms[0], 0));
}

TEST_F(Retries, AGuestThatDiesWithARetractedLeaveEndsTheMigration) {
  ASSERT_NO_FATAL_FAILURE(retract_behind_the_destinations_back());
  world.kill(copy(vms[0], destination));
  cut_link(0);
  world.scheduler.sleep(1s);
  EXPECT_TRUE(write(vms[1], 0));
  --etcd_cuts(destination);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_TRUE(world.await([&] { return destination.copies(&Copy::alive).empty(); }, 5s));
  for (const std::string& vm : vms) EXPECT_TRUE(read(vm, 0));
}

TEST_F(Retries, AttemptsThatAreRetractedOneAfterAnotherAreNoProgress) {
  Time late_until{};
  uint32_t attempts = 0;
  held = [&](const Crossing& crossing) {
    if (!crossing.header.has_leave()) return false;
    if (const uint32_t its = crossing.header.leave().attempt() + 1;
        std::exchange(attempts, its) != its)
      late_until = world.scheduler.now() + 2 * kShortestLease;
    return world.scheduler.now() < late_until;
  };
  start(vms, Options::POSTCOPY);
  EXPECT_TRUE(world.await([&] { return move->ending.has_value(); }, 2 * caravan::kPatience, 10ms));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("no nearer"));
  EXPECT_GT(attempts, 10);
}

}  // namespace
}  // namespace caravan::sim
