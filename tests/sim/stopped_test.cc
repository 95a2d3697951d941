// Agents and guests' processes that stand still during a loan.

#include "base/testing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class Stopped : public Stage {
 protected:
  // The guests stay on loan while the source's audit is held up.
  void lend() {
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kReady) == 1);
    source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
    AWAIT(count(Kind::kDigests) == 2);
  }
  Process& process() { return copy(vms[0], destination).process(); }
  bool home_within(Duration limit) { return live_on(source, {vms[0]}, limit); }

  // A client's reply is made there as it begins.
  void stall_for_less_than_a_lease(Process& stalled) {
    Client writer = client(vms[0]);
    ASSERT_TRUE(writer.write(1, kPatience));
    world.scheduler.spawn([&] {
      world.await(
          [&] { return copy(vms[0], destination).region().queue()->replies.written > replied_; },
          1s, 1us);
      ++stalled.freezes;
      world.scheduler.sleep(kShortestLease - 10ms);
      world.scheduler.thaw(stalled);
    });
    replied_ = copy(vms[0], destination).region().queue()->replies.written;
    const Time asked_at = world.scheduler.now();
    EXPECT_TRUE(writer.write(2, 1s));
    EXPECT_GT(world.scheduler.now() - asked_at, kWithinLease);
    world.scheduler.sleep(1s);
    EXPECT_EQ(count(Kind::kReturned), 0);
    EXPECT_EQ(finish(), Migration::COMMITTED);
  }

  const Names vms = make_guests(2, 0.5);

 private:
  uint64_t replied_ = 0;
};

TEST_F(Stopped, ASourceThatStallsForLessThanALeaseEndsNoLoan) {
  lend();
  stall_for_less_than_a_lease(source.agent().process());
}

TEST_F(Stopped, NorDoesADestination) {
  lend();
  stall_for_less_than_a_lease(destination.agent().process());
}

TEST_F(Stopped, NorDoesAGuestsProcess) {
  lend();
  ++process().freezes;
  world.scheduler.sleep(kShortestLease - 10ms);
  world.scheduler.thaw(process());
  world.scheduler.sleep(5s);
  EXPECT_EQ(count(Kind::kReturned), 0);
}

TEST_F(Stopped, AGuestGoesHomeAloneAndIsLentAgainOnlyOnceItsProcessRuns) {
  lend();
  world.calm = true;  // So that it stops between two steps. The next test has the other case.
  world.scheduler.sleep(3ms);
  ++process().freezes;
  world.calm = false;
  EXPECT_TRUE(home_within(600ms));
  const int handovers = count(Kind::kHandover);
  world.scheduler.sleep(2s);
  EXPECT_EQ(count(Kind::kHandover), handovers);
  EXPECT_TRUE(copy(vms[1], source).is(Standing::kLent));
  EXPECT_TRUE(write(vms[0], 1));
  world.scheduler.thaw(process());
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_GE(move->ending->stall_ms().max(), 400);
}

TEST_F(Stopped, AGuestThatIsStoppedInTheMiddleOfAStepGoesHomeToo) {
  lend();
  Copy& frozen = copy(vms[0], destination);
  AWAIT(frozen.control().gate.try_enter());
  ++process().freezes;
  EXPECT_TRUE(home_within(1s));
  EXPECT_EQ(finish(), Migration::ABORTED);
}

TEST_F(Stopped, AProcessThatStaysStoppedIsEndedAndNamed) {
  lend();
  ++process().freezes;
  EXPECT_TRUE(world.await([&] { return !copy(vms[0], destination).alive(); }, 11s, 10ms));
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr(vms[0]));
}

TEST_F(Stopped, OneThatWasStoppedBeforeItsHandoverGetsNoLeave) {
  held = bulk_frames;
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kReady) == 1);
  ++process().freezes;
  release();
  world.scheduler.sleep(5s);
  EXPECT_EQ(count(Kind::kLeave), 0);
  EXPECT_TRUE(write(vms[0], 1));
  world.scheduler.thaw(process());
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

class StoppedAtTheCommit
    : public Stopped,
      public testing::WithParamInterface<std::tuple<api::MigrationOptions::Mode, bool>> {};

TEST_P(StoppedAtTheCommit, IsNotCommitted) {
  options.set_commit_each(std::get<bool>(GetParam()));
  held = every(Kind::kLeave);
  start({vms[0]}, std::get<Options::Mode>(GetParam()));
  AWAIT(count(Kind::kLeave) == 1);
  ++process().freezes;
  release();
  EXPECT_TRUE(home_within(options.commit_each() ? 5s : 1s));
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_THAT(move->ending->committed_vms(), testing::IsEmpty());
  EXPECT_TRUE(write(vms[0], 1));
}

INSTANTIATE_TEST_SUITE_P(Modes, StoppedAtTheCommit,
                         testing::Combine(testing::Values(api::MigrationOptions::PRECOPY,
                                                          api::MigrationOptions::POSTCOPY,
                                                          api::MigrationOptions::RELAY),
                                          testing::Bool()));

TEST_F(Stopped, AProcessThatIsOnlyLateAtTheCommitIsWaitedFor) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++process().freezes;
  release();
  world.scheduler.sleep(kWithinLease);
  world.scheduler.thaw(process());
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(Stopped, AGuestWithLeaveWhoseCheckpointsAreLostGoesHomeThoughHeartbeatsPass) {
  lend();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  held = every(Kind::kCheckpoints);
  client(vms[0]).write(1, 1ms);
  EXPECT_TRUE(home_within(1s));
  --etcd_cuts(destination);
  finish();
}

TEST_F(Stopped, ASourceWithoutAnAgentNeverNamesADestinationThatHasNoLeave) {
  lend();
  source.kill_agent();
  world.scheduler.sleep(kLongestLease);
  Client asker = client(vms[0]);
  EXPECT_FALSE(asker.read(1, 1s));
  EXPECT_EQ(asker.redirects(), 0);
  source.restart();
}

TEST_F(Stopped, AfterLeaveItNamesItForLongerThanAMinuteButNotUntilAnotherVmCanHaveTheAddress) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++source.agent().process().freezes;
  release();
  world.scheduler.sleep(2min);
  EXPECT_TRUE(read(vms[0], 1));
  world.scheduler.sleep(7min);
  Client asker = client(vms[0]);
  EXPECT_FALSE(asker.read(1, 1s));
  EXPECT_EQ(asker.redirects(), 0);
  world.scheduler.thaw(source.agent().process());
}

TEST_F(Stopped, RequestsThatWereForwardedOutliveTheSourcesAgent) {
  lend();
  held = every(Kind::kCheckpoints);
  world.scheduler.spawn([&] {
    world.scheduler.sleep(50ms);
    source.kill_agent();
    source.restart();
  });
  Client asker = client(vms[0]);
  EXPECT_TRUE(asker.pipeline(1, "rwrw", 5s));
  EXPECT_EQ(asker.redirects(), 0);
}

}  // namespace
}  // namespace caravan::sim
