// Ways for a loan to end that seeds seldom find.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Loan : public Stage {
 protected:
  bool home_within(Duration limit) { return live_on(source, vms, limit); }

  const Names vms = make_guests(1);
};

TEST_F(Loan, APrivatePageThatHasBeenAuditedIsWrittenWithoutAFault) {
  ASSERT_TRUE(write(vms[0], 0));
  held = every(Kind::kLeave);
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kLeave) == 1);

  const PageTable table = copy(vms[0], destination).region().page_table();
  EXPECT_TRUE(table.get(PageNumber{0}).writable);
  EXPECT_FALSE(table.get(PageNumber{1}).writable) << "it is the template's";
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Loan, ReadsShareAReceiptAndAWriteHasItsOwnAtOnce) {
  held = every(Kind::kLeave);
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++etcd_cuts(destination);  // So it stays on loan.
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  Client asker = client(vms[0]);
  const Instant began = source.now();
  const int before = count(Kind::kApplied);
  for (int reads = 0; reads < 30; ++reads)
    ASSERT_TRUE(asker.read(0, kPatience) && asker.answered_on_loan());
  const int64_t ticks = (source.now() - began) / kTickInterval + 1;
  ASSERT_LT(ticks, 10);
  EXPECT_LE(count(Kind::kApplied) - before, ticks);
  world.scheduler.sleep(2 * kTickInterval);
  const int after_reads = count(Kind::kApplied);
  EXPECT_GT(after_reads, before);

  for (int writes = 0; writes < 10; ++writes) ASSERT_TRUE(asker.write(0, kPatience));
  EXPECT_GE(count(Kind::kApplied) - after_reads, 9);
  --etcd_cuts(destination);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Loan, GetsNoLeaveWhileAReplyHasBegun) {
  held = every(Kind::kDigests);
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kDigests) == 1);
  world.scheduler.sleep(50ms);
  ControlBlock& control = copy(vms[0], source).control();
  control.has_begun_replies = 1;
  release();
  world.scheduler.sleep(200ms);
  EXPECT_EQ(count(Kind::kLeave), 0);
  EXPECT_GT(control.begins_no_reply_until.load(), source.now());
  control.has_begun_replies = 0;
  EXPECT_TRUE(world.await([&] { return count(Kind::kLeave) == 1; }, 100ms));
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Loan, ADestinationInDoubtThatLosesOneStreamTellsTheSourceAtOnce) {
  options.set_resume_within_ms(0);
  start(vms, Options::PRECOPY);
  AWAIT(count(Kind::kReady) == 1);
  ++etcd_cuts(destination);
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));

  Circuit& circuit = *world.network.circuit_of(move->id);
  ++circuit.cuts_of_stream(circuit.streams() - 1);
  EXPECT_TRUE(home_within(5s));
  --etcd_cuts(destination);
}

TEST_F(Loan, AStreamThatStallsAloneCountsThoughACutHidesTheDestinationsVerdict) {
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  Circuit& circuit = *world.network.circuit_of(move->id);
  ++circuit.cuts_of_stream(circuit.streams() - 1);
  world.scheduler.sleep(2900ms);

  int& cuts = world.network.wire(destination.name(), source.name()).cuts;
  ++cuts;
  EXPECT_TRUE(home_within(5s - 2900ms));
  --cuts;
}

TEST_F(Loan, AGuestWithoutLeaveDoesNotWaitForTheTakeBackOfAnothersRound) {
  const std::string later = make_guests(1, 0.5).front();
  options.set_commit_each(true);
  held = [](const Crossing& crossing) { return crossing.header.digests().guest() == 1; };
  start({vms[0], later}, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  ++etcd_cuts(destination);
  ASSERT_THAT(move->committed, testing::ElementsAre(vms[0]));
  ASSERT_TRUE(copy(later, source).is(Standing::kLent));
  release();

  Circuit& circuit = *world.network.circuit_of(move->id);
  ++circuit.cuts_of_stream(circuit.streams() - 1);
  world.scheduler.sleep(1200ms);
  cut_link(1);
  EXPECT_TRUE(live_on(source, {later}, 5s - 1200ms));
  cut_link(0);
  --etcd_cuts(destination);
}

TEST_F(Loan, AGuestWithoutLeaveComesHomeOnACancelThoughAnothersRoundIsInDoubt) {
  const std::string later = make_guests(1, 0.5).front();
  options.set_commit_each(true);
  held = [](const Crossing& crossing) { return crossing.header.digests().guest() == 1; };
  start({vms[0], later}, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  cut_etcd(1);
  ASSERT_TRUE(copy(later, source).is(Standing::kLent));
  release();

  ASSERT_TRUE(cancel(*move).ok());
  EXPECT_TRUE(live_on(source, {later}, 5s));
  cut_etcd(0);
}

TEST_F(Loan, HeartbeatsThatACutHeldUpRenewNoLeaseOnceAStreamHasStalledTooLong) {
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  Circuit& circuit = *world.network.circuit_of(move->id);
  ++circuit.cuts_of_stream(circuit.streams() - 1);
  world.scheduler.sleep(2600ms);

  // The destination's last heartbeats arrive late, and its verdict never does.
  held = every(Kind::kHeartbeat);
  world.scheduler.sleep(100ms);
  ++destination.agent().process().freezes;
  world.scheduler.sleep(1100ms);
  release();
  EXPECT_TRUE(home_within(5s - 3800ms));
  world.scheduler.thaw(destination.agent().process());
}

TEST_F(Loan, HeartbeatsThatWereLongOnTheWayAreNoSignOfLife) {
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  held = [](const Crossing& crossing) { return !crossing.forward; };
  world.scheduler.sleep(600ms);
  ++destination.agent().process().freezes;
  world.scheduler.sleep(2200ms);

  release();
  EXPECT_TRUE(home_within(5s - 2200ms));
  world.scheduler.thaw(destination.agent().process());
}

TEST_F(Loan, NoGuestRunsOnADestinationThatHasGivenUpInTheMiddleOfARound) {
  const std::string busy = make_guests(1, 0.5).front();
  Machine& full = world.add_machine(image.pages + image.pages / 2);
  options.set_commit_each(true);
  held = [](const Crossing& crossing) { return !crossing.header.frames().private_pages().empty(); };
  start({vms[0], busy}, Options::PRECOPY, &full);
  AWAIT(count(Kind::kReady) == 1);
  ++etcd_cuts(full);
  AWAIT(copy(vms[0], full).is(Standing::kInDoubt));

  // Heartbeats will wait behind the failure, and the source then soon lends no more. So most of the
  // busy guest's pages go first.
  const auto pages_sent = [&] {
    int pages = 0;
    count([&](const Crossing& crossing) {
      for (const auto& list : crossing.header.frames().private_pages()) pages += list.pages_size();
      return false;
    });
    return pages;
  };
  const Filter private_pages = std::exchange(held, nothing);
  AWAIT(pages_sent() >= 10);
  held = private_pages;

  // The destination has no frame for this split, so the page still maps its share there.
  ASSERT_TRUE(write(busy, 0));
  ASSERT_EQ(count(Kind::kHandover), 1);
  held = every(Kind::kFailing);
  AWAIT(count(Kind::kHandover) == 2);
  EXPECT_FALSE(world.await([&] { return copy(busy, full).may_execute(); }, kWithinLease / 2));
  EXPECT_FALSE(read(busy, 0, kWithinLease / 2));
  // It had no leave, so it goes home without waiting for the round.
  release();
  EXPECT_TRUE(live_on(source, {busy}, 50ms));
  EXPECT_TRUE(read(busy, 0));
  --etcd_cuts(full);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
}

TEST_F(Loan, ASourceThatRunsOutOfFramesKeepsEveryWriteThatItAcknowledged) {
  constexpr uint32_t kStagingFrames = 64;
  const Names group = make_guests(5);
  const FrameStore& store = source.agent().hypervisor().store();
  ASSERT_TRUE(create_template(source, {"ballast", store.available() - 2 * kStagingFrames}).ok());

  source.holds_thread = [&](std::string_view thread, Gap) { return thread == "work"; };
  start(group, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) > 0);
  ASSERT_TRUE(create_template(source, {"more-ballast", store.available()}).ok());

  const auto split = [&](uint32_t n) { return write(group[n / kClientPages], n % kClientPages); };
  for (uint32_t n = 0; n < kStagingFrames - 1; ++n) ASSERT_TRUE(split(n));
  // This takes the last frame. If its fault and its write are in two checkpoints, it gets no
  // answer.
  split(kStagingFrames - 1);
  const uint32_t page = (kStagingFrames - 1) % kClientPages;
  EXPECT_NE(frame(group[(kStagingFrames - 1) / kClientPages], source, page),
            frame(group.back(), source, page));
  EXPECT_FALSE(split(kStagingFrames));
  ASSERT_TRUE(cancel(*move).ok());
  EXPECT_EQ(finish(), api::Migration::ABORTED);
}

TEST_F(Loan, AGuestThatIsFrozenInItsGateDoesNotKeepTheOthersOnLoan) {
  const std::string stuck = make_guests(1).front();
  Copy& frozen = copy(stuck, source);
  AWAIT(frozen.control().gate.try_enter());
  ++frozen.process().freezes;
  start({vms[0], stuck}, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);

  EXPECT_FALSE(home_within(9s));
  EXPECT_TRUE(home_within(2s));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr(stuck + " has not stopped"));
  (void)frozen.control().gate.leave_and_ring();
  world.scheduler.thaw(frozen.process());
}

TEST_F(Loan, ALentCopyOutlivesAProcessThatIsKilledBeforeItHasBooted) {
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  for (int kills = 0; kills < 2; ++kills) {
    copy(vms[0], source).control().booted = kills == 0;
    world.kill(copy(vms[0], source));
    AWAIT(copy(vms[0], source).alive());
  }
  ASSERT_TRUE(cancel(*move).ok());
  EXPECT_TRUE(home_within(1s));
}

TEST_F(Loan, AndATimeInWhichNoProcessCanBeStarted) {
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  source.starts_no_process = true;
  world.kill(copy(vms[0], source));
  world.scheduler.sleep(1s);
  ASSERT_TRUE(cancel(*move).ok());
  world.scheduler.sleep(3s);
  const auto find = [&](Agent& agent) {
    const Locked locked(agent.host().lock);
    return agent.host().owned(vms[0]).status();
  };
  EXPECT_TRUE(source.call(find).ok());
  source.starts_no_process = false;
  EXPECT_TRUE(home_within(2s));
}

TEST_F(Loan, AndAnyNumberOfProcessesThatDieBeforeTheyHaveBooted) {
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1);
  source.freezes_new_copies = true;
  for (int kills = 0; kills < 8; ++kills) {
    world.kill(copy(vms[0], source));
    AWAIT(copy(vms[0], source).alive());
  }
  ASSERT_TRUE(cancel(*move).ok());
  world.scheduler.sleep(2s);
  source.freezes_new_copies = false;
  world.kill(copy(vms[0], source));
  EXPECT_TRUE(home_within(2s));
}

class PausedLoan : public Loan {
 protected:
  void SetUp() override {
    ASSERT_TRUE(pause(source, vms[0], true).ok());
    held = bulk_frames;
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kRunning) == 1);
  }

  void come_home_with_a_new_process() {
    world.kill(copy(vms[0], source));
    AWAIT(copy(vms[0], source).alive() && copy(vms[0], source).control().booted);
    ASSERT_TRUE(cancel(*move).ok());
    ASSERT_TRUE(home_within(2s));
  }
  bool judged_whole() {
    return world.oracle.lives().at(vms[0]).whole_on(source, world.scheduler.now());
  }
};

TEST_F(PausedLoan, AGuestOutlivesANewProcessThatItsAgentHasYetToLetGo) {
  source.holds_thread = [](std::string_view thread, Gap gap) {
    return thread == "guests" && gap == Gap::kAfterWork;
  };
  ASSERT_NO_FATAL_FAILURE(come_home_with_a_new_process());
  world.kill(copy(vms[0], source));
  release();
  world.scheduler.sleep(1s);
  EXPECT_TRUE(judged_whole());
  ASSERT_TRUE(pause(source, vms[0], false).ok());
  EXPECT_TRUE(write(vms[0], 0));
}

TEST_F(PausedLoan, ButFromThenOnItDiesWithItsProcessAsAnyResidentDoes) {
  ASSERT_NO_FATAL_FAILURE(come_home_with_a_new_process());
  world.kill(copy(vms[0], source));
  world.scheduler.sleep(1s);
  EXPECT_FALSE(judged_whole());
  EXPECT_EQ(source.agent().hypervisor().find(vms[0]), nullptr);
}

// The tables are held back until the new processes have been frozen, as if before their boot.
class SlowBoot : public Stage {
 protected:
  void SetUp() override {
    destination.freezes_new_copies = true;
    start(vms, Options::POSTCOPY);
    AWAIT(destination.copies(&Copy::alive).size() == vms.size());
  }

  void boot(const std::string& vm) {
    EXPECT_EQ(count(Kind::kReady), 0);
    world.scheduler.thaw(copy(vm, destination).process());
    copy(vm, destination).ring();
  }

  const Names vms = make_guests(3);
};

TEST_F(SlowBoot, IsWaitedForWhileThereIsProgress) {
  for (const std::string& vm : vms) {
    world.scheduler.sleep(8s);
    boot(vm);
  }
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(SlowBoot, EndsTheDrainAndNamesTheGuestOnceThereIsNone) {
  boot(vms[0]);
  boot(vms[2]);
  ASSERT_TRUE(world.await([&] { return move->ending.has_value(); }, 11s, 10ms));
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr(vms[1] + " has not booted"));
}

TEST_F(Loan, AGroupWhoseEveryRoundCommittedIsCommittedThoughTheSourceNeverSaidSo) {
  options.set_commit_each(true);
  held = every(Kind::kWord);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kWord) == 1);
  source.kill_agent();
  source.restart();
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Loan, AGuestThatDiedBeforeTheCommitIsNotConfirmedThoughItsAgentHasYetToHear) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  destination.agent().deaf_to_guests = true;
  world.kill(copy(vms[0], destination));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  destination.agent().deaf_to_guests = false;

  EXPECT_THAT(move->ending->committed_vms(), testing::IsEmpty());
  EXPECT_TRUE(home_within(0s));
}

TEST_F(Loan, ATakeBackLeavesTheDestinationAGuestOfWhichTheSourceHasNoCopy) {
  const std::string only_there = make_guests(1).front();
  start({vms[0], only_there}, Options::POSTCOPY);
  ASSERT_TRUE(await_commit());
  destination.kill_agent();
  source.kill_agent();
  world.kill(copy(only_there, source));
  source.restart();
  EXPECT_TRUE(home_within(3s));

  destination.restart();
  AWAIT(copy(only_there, destination).is(Standing::kResident));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->committed_vms(), testing::ElementsAre(only_there));
}

}  // namespace
}  // namespace caravan::sim
