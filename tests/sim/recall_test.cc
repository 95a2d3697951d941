// Guests that come home while their migration goes on, and migrations that outlive their links.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

constexpr api::Migration::State kCommitted = api::Migration::COMMITTED;

class Recall : public Stage {
 protected:
  // The guest is on loan, and stays so while the source's audit is held up.
  void lend() {
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kReady) == 1);
    source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
    AWAIT(count(Kind::kDigests) == 1);
  }
  bool home_within(Duration limit) { return live_on(source, vms, limit); }
  void reset() { world.network.circuit_of(move->id)->reset(); }

  const Names vms = make_guests(1, 0.5);
};

TEST_F(Recall, ACutBringsTheGuestHomeWithinASecondAndTheDrainGoesOnAfterIt) {
  lend();
  ASSERT_TRUE(write(vms[0], 1));
  cut_link(1);
  EXPECT_TRUE(home_within(1s));
  EXPECT_TRUE(write(vms[0], 2));
  world.scheduler.sleep(10s);
  EXPECT_EQ(report().state(), api::Migration::SUSPENDED);

  const int frames_before = count(Kind::kFrames);
  cut_link(0);
  EXPECT_EQ(finish(), kCommitted);
  EXPECT_LE(count(Kind::kFrames) - frames_before, 2) << "only what was written may be sent again";
}

TEST_F(Recall, ALinkThatIsCutOffIsKeptUntilThereIsANewOne) {
  lend();
  cut_link(1);
  world.scheduler.sleep(2s);
  EXPECT_EQ(report().state(), api::Migration::COPYING);
  cut_link(0);
  AWAIT(count(Kind::kResumed) == 1);
  EXPECT_EQ(finish(), kCommitted);
}

TEST_F(Recall, AWriteThatHadNoReceiptIsAsAtHomeInTheNextLoan) {
  lend();
  held = every(Kind::kCheckpoints);
  EXPECT_FALSE(client(vms[0]).write(1, kWithinLease));
  EXPECT_TRUE(home_within(1s)) << "the lease is renewed, but the loan is not working";
  EXPECT_TRUE(read(vms[0], 1));
  EXPECT_EQ(finish(), kCommitted);
  EXPECT_TRUE(read(vms[0], 1));
}

TEST_F(Recall, APageThatDoesNotComeEndsTheLoan) {
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 1 && count(share(0)) + count(private_page(0)) == 1);
  client(vms[0]).read(0, 100ms);
  EXPECT_TRUE(home_within(900ms));
  EXPECT_EQ(finish(), kCommitted);
}

TEST_F(Recall, NoGuestIsLentIntoALinkThatWorksOnlyBackwards) {
  lend();
  ++world.network.wire(source.name(), destination.name()).cuts;
  EXPECT_TRUE(home_within(1s));
  world.scheduler.sleep(1500ms);
  EXPECT_EQ(count(Kind::kHandover), 1);
  cut_link(0);
  EXPECT_EQ(finish(), kCommitted);
}

TEST_F(Recall, AnOrphanTurnsItsClientsAwayOnceItsLeaseIsOver) {
  lend();
  destination.kill_agent();
  world.scheduler.sleep(900ms);
  Client there(world, vms[0]);
  ASSERT_TRUE(there.connect([&](const Copy& copy) { return &copy.machine() == &destination; }));
  const Time asked_at = world.scheduler.now();
  there.read(0, 5s);
  EXPECT_LT(world.scheduler.now() - asked_at, 100ms);
  destination.restart();
}

TEST_F(Recall, ARequestThatCrossesTheReturnIsExecutedAtHome) {
  lend();
  Time news_arrives = kForever;
  held = [&](const Crossing& crossing) {
    return crossing.header.has_checkpoints() ||
           (crossing.header.has_returned() && world.scheduler.now() < news_arrives);
  };
  client(vms[0]).write(1, 1ms);
  AWAIT(count(Kind::kReturned) == 1);
  news_arrives = world.scheduler.now() + 50ms;

  Client asker = client(vms[0]);
  EXPECT_TRUE(asker.read(2, 100ms));
  EXPECT_EQ(asker.redirects(), 0);
}

TEST_F(Recall, AFrozenSourceSendsNoClientToALoanThatHasLapsed) {
  lend();
  ++source.agent().process().freezes;
  AWAIT(count(Kind::kReturned) == 1);
  Client asker = client(vms[0]);
  EXPECT_FALSE(asker.read(2, 1s));
  EXPECT_EQ(asker.redirects(), 0);
  world.scheduler.thaw(source.agent().process());
  EXPECT_EQ(finish(), kCommitted);
}

TEST_F(Recall, ADestinationThatMayHaveMissedALeaveTurnsClientsAwayAndSendsNoneHome) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++source.agent().process().freezes;
  world.scheduler.sleep(1s + kDoubtWait);
  Client asker = client(vms[0]);
  EXPECT_FALSE(asker.read(2, 1s));
  EXPECT_EQ(asker.redirects(), 1);
  world.scheduler.thaw(source.agent().process());
  finish();
}

TEST_F(Recall, APipelineAcrossACutIsAnsweredWithinASecond) {
  lend();
  world.scheduler.spawn([&] {
    world.scheduler.sleep(20ms);
    cut_link(1);
  });
  Client asker = client(vms[0]);
  EXPECT_TRUE(asker.pipeline(1, "rwrwrwrwrw", 1s, 5ms));
  EXPECT_EQ(asker.redirects(), 0);
  cut_link(0);
}

TEST_F(Recall, AGuestThatDiesUnseenHasStalledSinceItWasLastSeenAlive) {
  lend();
  ++destination.agent().process().freezes;
  world.kill(copy(vms[0], destination));
  world.scheduler.sleep(300ms);
  world.scheduler.thaw(destination.agent().process());
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_GE(move->ending->stall_ms().max(), 300);
}

TEST_F(Recall, AFinishedCopyWaitsAtHomeForEtcd) {
  lend();
  cut_etcd(1);
  release();
  EXPECT_TRUE(home_within(3s));
  world.scheduler.sleep(1min);
  EXPECT_TRUE(home_within(0s));
  EXPECT_EQ(count(Kind::kLeave), 0);
  cut_etcd(0);
  EXPECT_EQ(finish(), kCommitted);
}

TEST_F(Recall, ALinkThatDoesNotComeBackEndsTheMigrationAtBothEnds) {
  options.set_resume_within_ms(5'000);
  lend();
  cut_link(1);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("did not come back within 5"));
  world.scheduler.sleep(1s);
  EXPECT_EQ(Deadlines::find_leftovers(destination), "");
  cut_link(0);
}

TEST_F(Recall, HostsInDoubtDialAgainAndKeepTheirGuestRunning) {
  lend();
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  ++etcd_cuts(source);
  held = every(Kind::kCheckpoints);
  client(vms[0]).write(1, 50ms);
  reset();
  release();

  world.scheduler.sleep(5s);
  EXPECT_TRUE(write(vms[0], 2));
  ASSERT_TRUE(cancel(*move).ok());
  --etcd_cuts(source);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  --etcd_cuts(destination);
}

TEST_F(Recall, ALastWordDoesNotOvertakeAConfirmationThatWasLost) {
  const std::string other = make_guests(1, 0.5).front();
  options.set_commit_each(true);
  held = [&](const Crossing& crossing) {
    return crossing.header.has_word() || (count(Kind::kResumed) > 0 && crossing.forward);
  };
  start({vms[0], other}, Options::PRECOPY);
  AWAIT(count(Kind::kLeave) == 1);
  ++etcd_cuts(source);
  AWAIT(count(Kind::kWord) == 1);
  reset();
  AWAIT(count(Kind::kResumed) == 1);
  held = [](const Crossing& crossing) { return crossing.forward; };
  const bool first_moved = copy(vms[0], destination).is(Standing::kResident);
  world.kill(copy(first_moved ? other : vms[0], destination));
  AWAIT(count(Kind::kAbort) > 0);
  --etcd_cuts(source);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_EQ(move->ending->committed_vms_size(), 1);
}

TEST_F(Recall, ASourceThatHasReconnectedIsNotTakenForDeadOnALateAnswerFromEtcd) {
  lend();
  ++etcd_cuts(source);
  ASSERT_TRUE(world.await([&] { return !*world.etcd.truth().is_alive(source.name()); }, 20s, 10ms));
  world.etcd.latency = 100ms;
  reset();
  AWAIT(count(Kind::kResumed) == 1);
  world.scheduler.sleep(1s);

  world.etcd.latency = 1ms;
  --etcd_cuts(source);
  ASSERT_TRUE(world.await([&] { return *world.etcd.truth().is_alive(source.name()); }, 5s, 10ms));
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Recall, AnAgentThatIsKnownToBeDeadIsNotWaitedFor) {
  lend();
  source.kill_agent();
  EXPECT_TRUE(world.await([&] { return Deadlines::find_leftovers(destination).empty(); }, 10s));
  source.restart();
}

TEST_F(Recall, NorIsADestinationThatIsKnownToBeDead) {
  lend();
  destination.kill_agent();
  release();
  EXPECT_TRUE(world.await([&] { return move->ending.has_value(); }, 10s));
  destination.restart();
}

// The source takes a gap in a guest's checkpoints for one that the next has made good.
TEST_F(Stage, ACheckpointIsSentThoughAnotherInItsMessageCannotBeTaken) {
  violation_expected = true;
  image.pages = 600;
  bandwidth_bits_per_s = 100'000'000;
  const Names vms = make_guests(2);
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  cut_etcd(1);
  release();
  AWAIT(copy(vms[1], destination).is(Standing::kInDoubt));

  const auto dirty = [&](const std::string& vm, uint32_t pages) {
    Copy& lent = copy(vm, destination);
    for (uint32_t page = 0; page < pages; ++page) lent.region().dirty_log().mark(PageNumber{page});
    lent.control().pages_dirtied += pages;
    lent.region().queue()->replies.push(0, "");
  };
  const int before = count(Kind::kCheckpoints);
  dirty(vms[0], 1);
  dirty(vms[1], image.pages);  // As if its throttle had failed.
  AWAIT(count(Kind::kFailing) == 1);
  world.scheduler.sleep(10ms);
  EXPECT_EQ(count(Kind::kCheckpoints), before + 1);
  cut_etcd(0);
}

// Each message of the conversation is lost with its link in turn.
class Resumption : public Recall, public testing::WithParamInterface<wire::Header::KindCase> {};

TEST_P(Resumption, MakesGoodWhatWasLost) {
  held = every(GetParam());
  start(vms, GetParam() == Kind::kStale ? Options::PRECOPY : Options::POSTCOPY);
  if (GetParam() == Kind::kStale) {
    AWAIT(count(private_page(0)) + count(share(0)) == 1);
    ASSERT_TRUE(write(vms[0], 0));
  }
  AWAIT(count(GetParam()) > 0);
  reset();
  AWAIT(count(Kind::kResumed) == 1);
  EXPECT_EQ(finish(), kCommitted);
}

using enum wire::Header::KindCase;
INSTANTIATE_TEST_SUITE_P(Of, Resumption,
                         testing::Values(kOffer, kAccept, kMap, kReady, kFrames, kStale, kHandover,
                                         kRunning, kDigests, kLeave));

}  // namespace
}  // namespace caravan::sim
