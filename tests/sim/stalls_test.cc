// What a report says of the guests' longest stop.

#include "sim/formats.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class Stall : public Stage {
 protected:
  // The source hears nothing more, and the destination takes the guest over.
  void commit_unheard() {
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
    ++etcd_cuts(source);
    held = [](const Crossing& crossing) { return !crossing.forward; };
    AWAIT(copy(vms[0], destination).is(Standing::kResident));
  }

  // The guest is home after a lease, and the figure should say so.
  void outlast_a_frozen_agent() {
    ++destination.agent().process().freezes;
    world.scheduler.sleep(1s);
    EXPECT_TRUE(write(vms[0], 1));
    world.scheduler.sleep(1s);
    etcd_cuts(destination) = 0;
    world.scheduler.thaw(destination.agent().process());
    EXPECT_EQ(finish(), Migration::COMMITTED) << move->ending->reason();
    EXPECT_THAT(move->ending->stall_ms().max(),
                testing::AllOf(testing::Gt(400), testing::Lt(1000)));
  }

  // The freeze is too short to count by itself, and the agent wakes to the end of the loan before
  // it sees the death.
  void cancel_while_a_death_goes_unseen() {
    world.scheduler.sleep(50ms);
    ++destination.agent().process().freezes;
    destination.agent().deaf_to_guests = true;
    world.kill(copy(vms[0], destination));
    ASSERT_TRUE(cancel(*move).ok());
    world.scheduler.sleep(150ms);
    ASSERT_TRUE(copy(vms[0], source).is(Standing::kLent));
    world.scheduler.thaw(destination.agent().process());
    EXPECT_TRUE(live_on(source, vms, 50ms));
    destination.agent().deaf_to_guests = false;
    etcd_cuts(destination) = 0;
    EXPECT_EQ(finish(), Migration::ABORTED);
    EXPECT_THAT(move->ending->stall_ms().max(), testing::AllOf(testing::Ge(150), testing::Lt(300)));
  }

  const Names vms = make_guests(1, 0.5);
};

TEST_F(Stall, IsNotGivenIfOnlyEtcdSaysThatTheGuestHasMoved) {
  commit_unheard();
  cut_link(1);
  world.scheduler.sleep(10s);
  --etcd_cuts(source);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_FALSE(move->ending->has_stall_ms());
  cut_link(0);
}

TEST_F(Stall, NorIfThatGuestHadNoLoan) {
  fill(source, 0);
  commit_unheard();
  cut_link(1);
  world.scheduler.sleep(10s);
  EXPECT_FALSE(report().has_stall_ms()) << report().stall_ms().max();
  --etcd_cuts(source);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_FALSE(move->ending->has_stall_ms()) << move->ending->stall_ms().max();
  cut_link(0);
}

TEST_F(Stall, IsNotGivenIfTheCopyIsQuarantinedWhileTheGuestMayRun) {
  held = every(Kind::kWord);
  start(vms, Options::POSTCOPY);
  destination.on_unlock = [&] {
    if (!move->committed.empty() && copy(vms[0], destination).is(Standing::kResident))
      etcd_cuts(destination) = 1;
  };
  AWAIT(etcd_cuts(destination) == 1);
  destination.on_unlock = nullptr;
  cut_link(1);
  world.scheduler.sleep(10s);
  ASSERT_TRUE(cancel(*move).ok());
  ASSERT_TRUE(await_operator());
  ASSERT_THAT(report().quarantined_vms(), testing::ElementsAre(vms[0]));
  EXPECT_FALSE(report().has_stall_ms()) << report().stall_ms().max();
  --etcd_cuts(destination);
  cut_link(0);
}

TEST_F(Stall, DoesNotGrowWhileTheSourceIsInDoubtOfAGuestThatRuns) {
  commit_unheard();
  cut_link(1);
  world.scheduler.sleep(10s);
  ASSERT_TRUE(report().in_doubt());
  EXPECT_FALSE(report().has_stall_ms()) << report().stall_ms().max();
  --etcd_cuts(source);
  cut_link(0);
  finish();
}

TEST_F(Stall, LeavesOutTheTimeForWhichAGuestRanAhead) {
  Names group = make_guests(1, 0.5);
  group.push_back(vms[0]);
  held = every(Kind::kLeave);
  start(group, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  cut_etcd(1);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  world.kill(copy(vms[0], destination));
  world.scheduler.sleep(100ms);
  for (const std::string& vm : group) ASSERT_TRUE(write(vm, 1));
  world.scheduler.sleep(10s);
  cut_etcd(0);
  EXPECT_EQ(finish(), Migration::ABORTED);
  ASSERT_TRUE(move->ending->has_stall_ms());
  EXPECT_LT(move->ending->stall_ms().max(), 500);
}

TEST_F(Stall, IsTheWholeDoubtOnceThatHasEndedInAnAbort) {
  options.set_resume_within_ms(0);
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++etcd_cuts(source);
  cut_link(1);
  world.scheduler.sleep(10s);
  EXPECT_FALSE(report().has_stall_ms()) << "for all that the source knows, it has moved";
  --etcd_cuts(source);
  ASSERT_TRUE(live_on(source, vms, 5s));
  EXPECT_GT(report().stall_ms().max(), 9500);
  cut_link(0);
  finish();
}

TEST_F(Stall, EndsAtHomeForAClientWhoseLoanFailsOnALongPath) {
  world.network.wire(source.name(), destination.name()).latency = 250ms;
  world.network.wire(destination.name(), source.name()).latency = 250ms;
  const auto await = [&](Kind kind, int times) {
    return world.await([&] { return count(kind) == times; }, 20s, 1ms);
  };
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(await(Kind::kReady, 1));
  source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
  ASSERT_TRUE(await(Kind::kDigests, 1));
  held = every(Kind::kCheckpoints);
  EXPECT_FALSE(write(vms[0], 1));
  ASSERT_TRUE(await(Kind::kReturned, 1));
  held = nothing;

  EXPECT_TRUE(read(vms[0], 2, 5s));
  EXPECT_EQ(count(Kind::kHandover), 1) << "the guest has left again before its client was served";
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_LT(move->ending->stall_ms().max(), 2200);
}

// On this path a lease that has just been asked for outlasts the shorter freeze, and not the
// longer.
TEST_F(Stall, BeginsAsTheDestinationFreezesAndNotAsItsLeaseEnds) {
  world.network.wire(source.name(), destination.name()).latency = 100ms;
  world.network.wire(destination.name(), source.name()).latency = 100ms;
  start(vms, Options::POSTCOPY);
  ASSERT_TRUE(world.await([&] { return count(Kind::kReady) == 1; }, 10s, 1ms));
  source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
  ASSERT_TRUE(world.await([&] { return count(Kind::kDigests) == 1; }, 10s, 1ms));
  for (const Duration length : {550ms, 800ms}) {
    const auto asked = count(Kind::kRenew);
    ASSERT_TRUE(world.await([&] { return count(Kind::kRenew) > asked; }, 1s));
    const std::vector frozen{&destination.agent().process(), &copy(vms[0], destination).process()};
    for (Process* const process : frozen) ++process->freezes;
    world.scheduler.sleep(length);
    for (Process* const process : frozen) world.scheduler.thaw(*process);
    world.scheduler.sleep(3s);
    EXPECT_GE(report().stall_ms().max(), to_milliseconds(length));
    EXPECT_LE(report().stall_ms().max(), to_milliseconds(length + 500ms));
  }
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

// The agent wakes to a lease that has lapsed, and returns the guest before it sees the death.
TEST_F(Stall, AndThoughTheGuestDiesDuringTheFreeze) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++destination.agent().process().freezes;
  release();
  world.kill(copy(vms[0], destination));
  world.scheduler.sleep(1100ms);
  ASSERT_TRUE(live_on(source, vms, 0s));
  world.scheduler.thaw(destination.agent().process());
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_THAT(move->ending->stall_ms().max(), testing::AllOf(testing::Gt(400), testing::Lt(1000)));
}

TEST_F(Stall, BeginsAtADeathThatIsUnseenAsTheGuestIsReturned) {
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  cancel_while_a_death_goes_unseen();
}

TEST_F(Stall, AndAsAGuestWithLeaveIsEnded) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  cancel_while_a_death_goes_unseen();
}

TEST_F(Stall, EndsAtHomeThoughTheDestinationsAgentStaysFrozen) {
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  world.scheduler.sleep(50ms);
  outlast_a_frozen_agent();
}

TEST_F(Stall, AndThoughThatAgentHadLeave) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  outlast_a_frozen_agent();
}

TEST_F(Stall, EndsAtTheTakeoverThoughTheWordIsLate) {
  commit_unheard();
  world.scheduler.sleep(1s);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  --etcd_cuts(source);
  EXPECT_THAT(move->ending->stall_ms().max(), testing::AllOf(testing::Gt(0), testing::Lt(100)));
}

TEST_F(Stall, AlsoForAGuestWithoutALoan) {
  fill(source, 0);
  commit_unheard();
  world.scheduler.sleep(1s);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  --etcd_cuts(source);
  EXPECT_THAT(move->ending->stall_ms().max(), testing::AllOf(testing::Gt(0), testing::Lt(500)));
}

TEST_F(Stall, AndThoughARequestAtTheOldAddressWaitsForThatWord) {
  commit_unheard();
  EXPECT_FALSE(client(vms[0]).read(1, 1s));
  EXPECT_EQ(finish(), Migration::COMMITTED);
  --etcd_cuts(source);
  EXPECT_THAT(move->ending->stall_ms().max(), testing::AllOf(testing::Gt(0), testing::Lt(100)));
}

TEST_F(Stall, LeavesOutTheTimeAtHomeBeforeAHandoverThatIsLost) {
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  ASSERT_TRUE(
      source.call([&](Agent& agent) { return agent.migrations().pause(move->id, "me").status(); })
          .ok());
  release();
  world.scheduler.sleep(15s);
  held = every(Kind::kHandover);
  ASSERT_TRUE(
      source.call([&](Agent& agent) { return agent.migrations().resume(move->id).status(); }).ok());
  AWAIT(count(Kind::kHandover) == 2);
  world.network.circuit_of(move->id)->reset();
  world.scheduler.sleep(1ms);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_LT(move->ending->stall_ms().max(), 1000);
}

TEST_F(Stall, EndsAtHomeThoughAFrozenDestinationHeldAReply) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  held = every(Kind::kCheckpoints);
  Client writer = client(vms[0]);
  ASSERT_FALSE(writer.write(1, 50ms));
  ASSERT_GT(count(Kind::kCheckpoints), 0);
  const std::vector frozen{&destination.agent().process(), &copy(vms[0], destination).process()};
  for (Process* const process : frozen) ++process->freezes;
  held = nothing;
  world.scheduler.sleep(1900ms);
  ASSERT_TRUE(live_on(source, vms, 0s));
  --etcd_cuts(destination);
  for (Process* const process : frozen) world.scheduler.thaw(*process);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_THAT(move->ending->stall_ms().max(), testing::AllOf(testing::Gt(400), testing::Lt(1000)));
}

TEST_F(Stall, IncludesAClientsWaitForAGuestThatIsTakenBack) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  cut_link(1);
  const Time asked_at = world.scheduler.now();
  ASSERT_TRUE(client(vms[0]).write(1, 2s));
  const Duration waited = world.scheduler.now() - asked_at;
  --etcd_cuts(destination);
  cut_link(0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_GT(waited, 300ms);
  EXPECT_GT(move->ending->stall_ms().max(), to_milliseconds(waited - 50ms));
}

TEST_F(Stall, LeavesOutAGuestThatAnOperatorHasPaused) {
  ASSERT_TRUE(pause(source, vms[0], true).ok());
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  cut_link(1);
  world.scheduler.sleep(2s);
  cut_link(0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  ASSERT_TRUE(move->ending->has_stall_ms());
  EXPECT_EQ(move->ending->stall_ms().max(), 0);
}

// The source would take a heartbeat without it to mean that no client waits.
TEST_F(Stall, NewsIsRepeatedOnANewLinkThoughTheDestinationHasGivenUp) {
  options.set_commit_each(true);
  start(vms, Options::POSTCOPY);
  const auto listed = [&] { return list_in(world.etcd, round_id(move->id, 1)).has_value(); };
  ASSERT_TRUE(world.await(listed, 2s, 1us));
  held = [](const Crossing& crossing) { return !crossing.forward; };
  ++etcd_cuts(source);
  world.kill(copy(vms[0], destination));
  ASSERT_TRUE(world.await([&] { return count(Kind::kWord) > 0; }, 2s, 1us));
  ++etcd_cuts(destination);
  AWAIT(count(Kind::kReturned) == 1);
  world.scheduler.sleep(50ms);

  const Filter news = [](const Crossing& crossing) {
    return !crossing.header.heartbeat().tally().waits().guests().empty();
  };
  const int told = count(news);
  world.network.circuit_of(move->id)->reset();
  EXPECT_TRUE(world.await([&] { return count(news) > told; }, 500ms));
  cut_etcd(0);
  finish();
}

TEST_F(Stall, IsNotGivenWhileTheSourceIsInDoubtOfAGuestThatHasMovedOn) {
  Machine& third = world.add_machine(kRoomy);
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  cut_etcd(1);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  cut_link(1);
  world.scheduler.sleep(5s);
  etcd_cuts(destination) = etcd_cuts(third) = 0;
  ASSERT_TRUE(live_on(destination, vms, 5s));
  world.scheduler.sleep(5s);
  ASSERT_TRUE(migrate(destination, third, vms, Options()).ok());
  world.scheduler.sleep(5s);
  EXPECT_FALSE(report().has_stall_ms());
  etcd_cuts(source) = 0;
  cut_link(0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim
