// A guest's process fails on the destination while the list of arrivals is on its way.

#include "migration/protocol/timing.h"
#include "sim/formats.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class Withdrawal : public Stage {
 protected:
  bool listed() { return list_in(world.etcd, round()).has_value(); }
  std::string round() const { return round_id(move->id, options.commit_each() ? 1 : 0); }

  // Returns before either host has heard of the list.
  void await_list(const Names& group) {
    start(group, Options::POSTCOPY);
    ASSERT_TRUE(world.await([&] { return listed(); }, 2s, 1us));
  }

  // The source can write no list of its own.
  void await_withdrawal() {
    ASSERT_NO_FATAL_FAILURE(await_list(vms));
    ++etcd_cuts(source);
    world.kill(copy(vms[0], destination));
    AWAIT(!listed());
  }

  const Names vms = make_guests(3);
  const Names others{vms[1], vms[2]};
};

TEST_F(Withdrawal, AGuestThatDiesWhileTheListIsOnItsWayDoesNotPartItsGroup) {
  ASSERT_NO_FATAL_FAILURE(await_list(vms));
  world.kill(copy(vms[0], destination));
  EXPECT_TRUE(live_on(source, vms, 1s));
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_THAT(move->ending->committed_vms(), testing::IsEmpty());
  AWAIT(destination.copies(&Copy::alive).empty());
}

TEST_F(Withdrawal, AProcessThatIsStoppedWhileTheListIsOnItsWayIsNotCommitted) {
  ASSERT_NO_FATAL_FAILURE(await_list(vms));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  EXPECT_TRUE(live_on(source, vms, 5s));
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_TRUE(write(vms[0], 1));
  world.scheduler.thaw(stopped);
}

TEST_F(Withdrawal, NorIsOneThatCommitsOnItsOwn) {
  options.set_commit_each(true);
  ASSERT_NO_FATAL_FAILURE(await_list({vms[0]}));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  EXPECT_TRUE(live_on(source, {vms[0]}, 5s));
  EXPECT_EQ(finish(), Migration::ABORTED);
  world.scheduler.thaw(stopped);
}

TEST_F(Withdrawal, ARoundThatANewAgentTakesUpIsNoMigrationOfItsOwn) {
  options.set_commit_each(true);
  ASSERT_NO_FATAL_FAILURE(await_list({vms[0]}));
  source.kill_agent();
  source.restart();
  world.scheduler.sleep(20s);
  const Migrations::History history = source.agent().migrations().history();
  EXPECT_EQ(history.latest.size(), 1);
  EXPECT_EQ(history.outbound.by_state[Migration::COMMITTED], 1);
  EXPECT_EQ(history.outbound.vms_committed, 1);
}

TEST_F(Withdrawal, AProcessThatIsOnlySlowIsWaitedFor) {
  ASSERT_NO_FATAL_FAILURE(await_list(vms));
  Process& stopped = copy(vms[0], destination).process();
  ++stopped.freezes;
  world.scheduler.sleep(kWithinLease);
  world.scheduler.thaw(stopped);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(Withdrawal, TheDestinationRunsTheOthersIfTheSourceDies) {
  ASSERT_NO_FATAL_FAILURE(await_withdrawal());
  source.crash();
  EXPECT_TRUE(live_on(destination, others, 5s));
  --etcd_cuts(source);
  source.restart();
}

TEST_F(Withdrawal, TheSourceRunsThemAllIfTheDestinationDies) {
  ASSERT_NO_FATAL_FAILURE(await_withdrawal());
  destination.crash();
  --etcd_cuts(source);
  EXPECT_TRUE(live_on(source, vms, 5s));
  destination.restart();
}

// The source sees the list and no word, and puts its copies in quarantine.
TEST_F(Withdrawal, ACancelThatOvertakesItLeavesTheOthersRunning) {
  ASSERT_NO_FATAL_FAILURE(await_list(vms));
  Process& agent = destination.agent().process();
  ++agent.freezes;
  world.kill(copy(vms[0], destination));
  ++etcd_cuts(destination);
  world.scheduler.thaw(agent);
  world.scheduler.sleep(1s);
  cut_link(1);
  world.scheduler.sleep(2 * kSilenceLimit);
  ASSERT_TRUE(cancel(*move).ok());
  AWAIT(copy(vms[1], source).metadata().quarantined.load());
  --etcd_cuts(destination);
  EXPECT_TRUE(live_on(destination, others, 5s));
  cut_link(0);
}

class LateWithdrawal : public Withdrawal {
 protected:
  // The source has not been told of the death, and puts every copy in quarantine.
  void cancel_first() {
    ASSERT_NO_FATAL_FAILURE(await_list(vms));
    Process& agent = destination.agent().process();
    ++agent.freezes;
    world.kill(copy(vms[0], destination));
    world.scheduler.sleep(50ms);
    cut_link(1);
    ++etcd_cuts(destination);
    world.scheduler.thaw(agent);
    world.scheduler.sleep(2 * kSilenceLimit);
    ASSERT_TRUE(cancel(*move).ok());
    ASSERT_TRUE(await_operator());
    ASSERT_EQ(report().quarantined_vms_size(), 3);
    ASSERT_THAT(report().committed_vms(), testing::IsEmpty());
  }

  void refuse_it() {
    --etcd_cuts(destination);
    ASSERT_TRUE(live_on(destination, others, 10s));
    cut_link(0);
    world.scheduler.sleep(5s);
  }

  void overtake_it() {
    ASSERT_NO_FATAL_FAILURE(cancel_first());
    refuse_it();
  }

  void expect_only_the_others_moved(const api::Migration& status) {
    EXPECT_EQ(status.state(), Migration::ABORTED);
    EXPECT_THAT(status.committed_vms(), testing::ElementsAreArray(others));
    EXPECT_THAT(status.quarantined_vms(), testing::IsEmpty());
  }

  // The record is closed once no copy is left in quarantine.
  api::Migration recorded() {
    const MigrationEntry entry = world.etcd.truth().migration(move->id).value();
    EXPECT_FALSE(entry.open);
    return entry.record.status();
  }
};

TEST_F(LateWithdrawal, NoCounterOfTheDestinationFalls) {
  ASSERT_NO_FATAL_FAILURE(cancel_first());
  --etcd_cuts(destination);
  cut_link(0);
  MigrationTotals before;
  for (int look = 0; look < 2000; ++look, world.scheduler.sleep(10ms)) {
    const MigrationTotals now = destination.agent().migrations().history().inbound;
    for (const auto outcome : {Migration::COMMITTED, Migration::ABORTED})
      ASSERT_GE(now.by_state[outcome], before.by_state[outcome]);
    ASSERT_GE(now.vms_committed, before.vms_committed);
    before = now;
  }
  EXPECT_EQ(before.by_state[Migration::ABORTED], 1);  // As the source has reported it.
}

TEST_F(LateWithdrawal, AListOnWhichACancelHasActedStands) {
  ASSERT_NO_FATAL_FAILURE(overtake_it());
  EXPECT_EQ(list_in(world.etcd, move->id), vms);
}

TEST_F(LateWithdrawal, TheSourcesNextAgentReportsTheTrueEnd) {
  ASSERT_NO_FATAL_FAILURE(cancel_first());
  world.scheduler.sleep(1s);
  source.kill_agent();
  ASSERT_NO_FATAL_FAILURE(refuse_it());
  source.restart();
  world.scheduler.sleep(5s);
  expect_only_the_others_moved(report());
  EXPECT_TRUE(read(vms[0], 1));
}

TEST_F(LateWithdrawal, AGuestThatIsRefusedAfterTheCancelRunsAtHome) {
  ASSERT_NO_FATAL_FAILURE(overtake_it());
  EXPECT_TRUE(copy(vms[0], source).is(Standing::kResident));
  EXPECT_TRUE(write(vms[0], 1));
  EXPECT_EQ(world.etcd.truth().vm(vms[0]).value().host(), source.name());
  expect_only_the_others_moved(recorded());
}

TEST_F(LateWithdrawal, ItDoesSoThoughTheAgentDiesAsItTakesItBack) {
  ASSERT_NO_FATAL_FAILURE(cancel_first());
  --etcd_cuts(destination);
  const auto returned = [&] {
    return world.oracle.lives().at(vms[0]).record->host() == source.name();
  };
  ASSERT_TRUE(world.await(returned, 10s, 10us));
  ASSERT_TRUE(copy(vms[0], source).metadata().quarantined);
  source.kill_agent();
  cut_link(0);
  source.restart();
  EXPECT_TRUE(live_on(source, {vms[0]}, 5s));
  EXPECT_TRUE(write(vms[0], 1));
  world.scheduler.sleep(5s);
  expect_only_the_others_moved(recorded());
}

TEST_F(LateWithdrawal, OrJustAfterwards) {
  ASSERT_NO_FATAL_FAILURE(cancel_first());
  --etcd_cuts(destination);
  ASSERT_TRUE(world.await([&] { return copy(vms[0], source).is(Standing::kResident); }, 10s, 10us));
  source.kill_agent();
  cut_link(0);
  source.restart();
  world.scheduler.sleep(5s);
  EXPECT_TRUE(write(vms[0], 1));
  expect_only_the_others_moved(recorded());
}

TEST_F(LateWithdrawal, ButNotIfTheOperatorHasDiscardedIt) {
  ASSERT_NO_FATAL_FAILURE(cancel_first());
  ASSERT_TRUE(discard(source, vms[0]).ok());
  ASSERT_NO_FATAL_FAILURE(refuse_it());
  EXPECT_EQ(source.agent().hypervisor().find(vms[0]), nullptr);
  expect_only_the_others_moved(recorded());
}

TEST_F(LateWithdrawal, AGuestThatIsRefusedAfterTheCancelRunsAtHomeAndIsNotCalledMoved) {
  ASSERT_NO_FATAL_FAILURE(overtake_it());
  ASSERT_NE(move->member(vms[0]).taken_over_by, &destination);
  EXPECT_TRUE(live_on(source, {vms[0]}, 10s));
  expect_only_the_others_moved(*move->ending);
  EXPECT_TRUE(has_figures(*move->ending));
}

}  // namespace
}  // namespace caravan::sim
