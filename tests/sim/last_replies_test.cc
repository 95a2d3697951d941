// Requests that are on their way to a lent guest, or whose replies are, as it commits.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

constexpr Duration kShortCut = Carrier::kCutOffAfter + 200ms;

class AcrossTheCommit : public Stage {
 protected:
  // The leave is held up on the wire.
  void SetUp() override {
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kReady) == 1);
    source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
    AWAIT(count(Kind::kDigests) == 1);
    ASSERT_TRUE(writer.write(1, kPatience) && writer.answered_on_loan());
    release();
    held = every(Kind::kLeave);
    AWAIT(count(Kind::kLeave) == 1);
  }
  void hold_in_doubt() {
    cut_etcd(1);
    release();
    AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  }
  void soon(const std::function<void()>& act) {
    world.scheduler.spawn([=, this] {
      world.scheduler.sleep(20ms);
      act();
    });
  }
  void at_takeover(const std::function<void()>& act) {
    world.scheduler.spawn([=, this] {
      EXPECT_TRUE(world.await([&] { return count(Kind::kLastReplies) > 0; }, 2s, 10us));
      act();
    });
  }
  // The leave has come, and the commit takes long enough for a request to be executed first.
  void commit_slowly(const Filter& late) {
    world.etcd.latency = 10ms;
    held = late;
    AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  }
  static bool replies(const Crossing& crossing) {
    return crossing.header.has_checkpoints() || crossing.header.has_last_replies();
  }
  // As TCP would, which sleeps through the end of a cut.
  void keep_link_silent() {
    Circuit& circuit = *world.network.circuit_of(move->id);
    for (size_t stream = 0; stream < circuit.streams(); ++stream)
      circuit.cuts_of_stream(stream) = 1;
    release();
  }
  // The write has been executed on the destination, so it cannot be sent on.
  void expect_answer_after_the_cut() {
    EXPECT_TRUE(writer.write(1, kShortCut + 250ms));
    EXPECT_EQ(writer.redirects(), 0);
    EXPECT_EQ(finish(), Migration::COMMITTED);
    world.scheduler.sleep(1s);
    EXPECT_TRUE(writer.read(1, kPatience));
  }

  const Names vms = make_guests(1, 0.5);
  Client writer = client(vms[0]);
};

TEST_F(AcrossTheCommit, RepliesWhoseCheckpointIsLateComeWithTheWord) {
  commit_slowly(every(Kind::kCheckpoints));
  EXPECT_TRUE(writer.pipeline(1, "rwrw", kWithinLease));
  EXPECT_EQ(writer.redirects(), 0);
  EXPECT_TRUE(copy(vms[0], destination).is(Standing::kResident));
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(writer.read(1, kPatience));
  EXPECT_EQ(writer.redirects(), 1);
}

TEST_F(AcrossTheCommit, RequestsThatAreLateAreSentOnAndNeverExecuted) {
  commit_slowly(every(Kind::kRequests));
  EXPECT_TRUE(writer.pipeline(1, "rwrw", kWithinLease));
  EXPECT_EQ(writer.redirects(), 1);
  EXPECT_TRUE(writer.write(1, kPatience));
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(writer.read(1, kPatience));
}

TEST_F(AcrossTheCommit, APipelineIsExecutedUpToOneRequestAndSentOnFromThere) {
  commit_slowly(nothing);
  EXPECT_TRUE(writer.pipeline(1, "rwrwrwrwrwrwrwrwrwrw", 2s, 10ms));
  EXPECT_EQ(writer.redirects(), 1);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(AcrossTheCommit, ASourceThatReadsTheWordInEtcdWaitsForTheLastReplies) {
  commit_slowly(replies);
  soon([&] {
    EXPECT_TRUE(world.await([&] { return copy(vms[0], source).is(Standing::kGone); }, 1s));
    world.scheduler.sleep(100ms);
    release();
  });
  EXPECT_TRUE(writer.write(1, 2s));
  EXPECT_EQ(writer.redirects(), 0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

// The source dials while it is cut off, and the new link takes the place of the one that has them.
TEST_F(AcrossTheCommit, TheLastRepliesOutliveAShortCut) {
  commit_slowly(replies);
  at_takeover([&] {
    cut_link(1);
    keep_link_silent();
    world.scheduler.sleep(kShortCut);
    cut_link(0);
  });
  expect_answer_after_the_cut();
}

TEST_F(AcrossTheCommit, TheyOutliveACutThatHidesTheWordToo) {
  commit_slowly(replies);
  at_takeover([&] {
    cut_link(1);
    keep_link_silent();
    etcd_cuts(source) = 1;
    world.scheduler.sleep(kShortCut);
    cut_link(0);
    world.scheduler.sleep(300ms);
    etcd_cuts(source) = 0;
  });
  expect_answer_after_the_cut();
}

TEST_F(AcrossTheCommit, ADestinationThatHasFinishedRepeatsThem) {
  commit_slowly(replies);
  at_takeover([&] {
    cut_link(1);
    world.network.circuit_of(move->id)->reset();
    world.scheduler.sleep(kShortCut);
    release();
    cut_link(0);
  });
  expect_answer_after_the_cut();
}

TEST_F(AcrossTheCommit, IfThoseAreLostAWriteIsNotSentOn) {
  commit_slowly(replies);
  soon([&] { cut_link(1); });
  const Time asked_at = world.scheduler.now();
  EXPECT_FALSE(writer.write(1, 5s));
  EXPECT_EQ(writer.redirects(), 0);
  EXPECT_LT(world.scheduler.now() - asked_at, 3s);
  EXPECT_TRUE(read(vms[0], 1));
  EXPECT_EQ(finish(), Migration::COMMITTED);
  cut_link(0);
}

TEST_F(AcrossTheCommit, ButAReadIsSentOnAsSoonAsTheMoveIsKnown) {
  commit_slowly(replies);
  EXPECT_TRUE(writer.pipeline(1, "rr", 900ms));
  EXPECT_EQ(writer.redirects(), 1);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(AcrossTheCommit, UnlessAWriteFollowsIt) {
  commit_slowly(replies);
  EXPECT_FALSE(writer.pipeline(1, "rw", 5s));
  EXPECT_EQ(writer.redirects(), 0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(AcrossTheCommit, AWriterWaitsForAsLongAsItsRepliesAreComingAndTheReportSaysSo) {
  constexpr size_t kReads = 15;
  commit_slowly(every(Kind::kCheckpoints));
  world.network.set_rate(world.network.wire(destination.name(), source.name()), 150e3);
  Copy& home = copy(vms[0], source);
  const std::shared_ptr<Socket> socket = home.connect();
  for (size_t i = 0; i < kReads; ++i) socket->to_guest += "GET 20\n";
  socket->to_guest += "SETRANGE 1 4096 x\n";  // It changes nothing that the oracle watches.
  home.ring();
  const Time asked_at = world.scheduler.now();
  const auto answered = [&] { return socket->to_client.find("-ERR offset") != std::string::npos; };
  socket->changed.wait_until([&] { return answered() || socket->closed; }, 10s);
  const Duration waited = world.scheduler.now() - asked_at;
  EXPECT_TRUE(answered());
  EXPECT_GT(waited, kShortestLease + kDoubtWait);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_NEAR(move->ending->stall_ms().max(), to_milliseconds(waited), 100);
}

TEST_F(AcrossTheCommit, ASourceWithoutAnAgentSendsClientsOnByItself) {
  commit_slowly(nothing);
  source.kill_agent();
  EXPECT_FALSE(writer.write(1, 3s));
  EXPECT_TRUE(write(vms[0], 1));
  source.restart();
  world.scheduler.sleep(5s);
  EXPECT_TRUE(read(vms[0], 1));
}

TEST_F(AcrossTheCommit, InDoubtANewLinkRepeatsRequestsAndRepliesButExecutesNoneTwice) {
  hold_in_doubt();
  for (const Kind lost : {Kind::kRequests, Kind::kCheckpoints, Kind::kApplied}) {
    held = every(lost);
    soon([&] {
      world.network.circuit_of(move->id)->reset();
      release();
    });
    EXPECT_TRUE(writer.pipeline(1, "rwrwrw", kWithinLease, 5ms));
    EXPECT_TRUE(writer.answered_on_loan());
    world.scheduler.sleep(1s);
  }
  cut_etcd(0);
  EXPECT_EQ(finish(), Migration::COMMITTED);
}

TEST_F(AcrossTheCommit, AGuestThatIsTakenBackAnswersWhatItsDestinationHadExecuted) {
  commit_slowly(replies);
  world.scheduler.spawn([&] {
    EXPECT_TRUE(await_commit());
    destination.kill_agent();
  });
  EXPECT_TRUE(writer.pipeline(1, "rwrw", 5s));
  EXPECT_EQ(writer.redirects(), 0);
  EXPECT_EQ(finish(), Migration::ABORTED);
  destination.restart();
}

}  // namespace
}  // namespace caravan::sim
