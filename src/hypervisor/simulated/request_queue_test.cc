#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "hypervisor/process/instance.h"
#include "hypervisor/simulated/backend.h"
#include "hypervisor/simulated/guest/guest.h"

namespace caravan {
namespace {

const std::string kOk = "+OK\r\n";
const std::string kMoved = "-MOVED 0 127.0.0.9:7000\r\n";
std::string value(char letter) { return fmt::format("$1\r\n{}\r\n", letter); }

// Two real guests, of which one is lent to the other. The test plays both agents.
class LentRequests : public testing::Test, public Environment, public SimulatedBackend {
 protected:
  struct Copy {
    Copy(Hypervisor& host, const std::string& name)
        : vm(host.create({.name = name, .pages = 128, .boot = "writes_per_s=0 reads_per_s=0"})
                 .value()) {
      relaunch(host);
      vm->execution().enter_service();
      vm->take_residence();
    }
    void relaunch(Hypervisor& host) {
      guest = Guest::boot(ProcessGuest::of(*vm).region(), host.store().arena()).value();
    }
    RequestQueue& queue() const { return vm->lending()->queue(); }

    std::shared_ptr<Vm> vm;
    std::unique_ptr<Guest> guest;
  };

  LentRequests() {
    run();
    home.vm->become(copy_state::Lent{});
    home.vm->execution().pause();
    away.vm->lending()->begin(0);
    away.queue().borrow(home.queue().lend());
    away.vm->execution().set_lease(time + 1h);
  }

  Instant now() const override { return time; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override {}
  Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>&) override {
    return nullptr;
  }

  void run() {
    for (int batch = 0; batch < 10; ++batch, time += 1us) {
      for (const Copy* copy : {&home, &away}) {
        copy->guest->run(time);
        host.guest_signalled(*copy->vm);
      }
    }
  }
  // Returns all that the client has been sent since the last call.
  std::string say(std::string_view requests, int client = 1) {
    Connection& connection = home.guest->connection(client);
    connection.receive(requests);
    run();
    std::string replies;
    for (; !connection.output().empty(); connection.sent(connection.output().size()))
      replies += connection.output();
    return replies;
  }
  void forward() {
    ASSERT_TRUE(away.queue().take_requests(home.queue().requests(0, Ring::kBytes)).ok());
    run();
  }
  void checkpoint() {
    const Vm::Stop stop(*away.vm);
    const Checkpoint taken = away.vm->lending()->take_checkpoint();
    std::vector<std::byte> bytes;
    for (const PageNumber page : taken.written) {
      const PageView view = host.store().arena().read(away.vm->frames().frame_held(page));
      bytes.insert(bytes.end(), view.begin(), view.end());
    }
    Reservation frames(host.store());
    const auto staged = home.vm->lending()
                            ->stage(taken.written, taken.state, away.queue().replies(0), frames)
                            .value();
    staged->fill(bytes);
    staged->apply();
  }
  void give_leave() {
    home.vm->output().redirect(Endpoint::parse("127.0.0.9:7000").value(), {time + 2s, kNever});
  }
  void commit() {
    give_leave();
    away.vm->take_residence();
    home.vm->output().redirect_now();
  }

  Instant time{1s};
  Hypervisor host{*this, FrameStore::create(512).value(), *this};
  Copy home{host, "home"};
  Copy away{host, "away"};
};

TEST_F(LentRequests, AreAnsweredInOrderAndOnlyWithTheirCheckpoint) {
  EXPECT_EQ(say("SELECT 0\nSET 1 a\nSELECT 0\nGETRANGE 1 0 0\nQUIT\nSET 1 b\n"), kOk);
  forward();
  EXPECT_EQ(say(""), "");
  checkpoint();
  EXPECT_EQ(say(""), kOk + kOk + value('a') + kOk);
  EXPECT_TRUE(home.guest->connection(1).finished());
  home.vm->take_residence();
  EXPECT_EQ(say("GETRANGE 1 0 0\n", 2), value('a'));
}

TEST_F(LentRequests, APipelineThatArrivesOneByOneAcrossARecallIsAnsweredToItsEnd) {
  say("SET 1 a\nGETRANGE 1 0 0\nSET 1 b\n");
  forward();
  checkpoint();
  std::string replies = say("GETRANGE 1 0 0\nSET 1 c\n");
  forward();  // These are undone.
  replies += say("GETRANGE 1 0 0\n");
  home.vm->take_residence();
  for (const char* request : {"SET 1 d\n", "GETRANGE 1 0 0\n"}) replies += say(request);
  EXPECT_EQ(replies, kOk + value('a') + kOk + value('b') + kOk + value('c') + kOk + value('d'));
  EXPECT_FALSE(home.guest->connection(1).finished());
}

TEST_F(LentRequests, ACommitAnswersThoseThatWereExecutedAndSendsTheRestOn) {
  say("SET 1 a\n");
  forward();
  say("SET 1 b\n");
  ASSERT_TRUE(away.queue().take_requests(home.queue().requests(0, Ring::kBytes)).ok());
  commit();
  EXPECT_EQ(say("SET 1 c\n"), "");
  EXPECT_EQ(say("SET 1 d\n", 2), kMoved);
  ASSERT_TRUE(home.queue().take_last_replies(away.queue().last_replies(0).value()).ok());
  EXPECT_EQ(say(""), kOk + kMoved + kMoved);
  std::swap(home, away);
  EXPECT_EQ(say("GETRANGE 1 0 0\n"), value('a'));

  // Nor does the next loan bring back what was sent on.
  home.vm->become(copy_state::Lent{});
  home.vm->execution().pause();
  home.queue().lend();
  EXPECT_EQ(say("GETRANGE 1 0 0\n"), "");
  home.vm->take_residence();
  EXPECT_EQ(say(""), value('a'));
}

TEST_F(LentRequests, TheLastRepliesLeaveOutReadsThatCanBeSentOn) {
  for (int reader = 3; reader < 30; ++reader) say("GET 1\n", reader);
  say("SET 1 a\nGETRANGE 1 0 0\nSET 1 b\nGET 1\n");
  say("GET 1\n", 2);
  forward();
  say("SET 2 late\n", 2);
  give_leave();
  away.vm->take_residence();
  const Excerpt last = away.queue().last_replies(0).value();
  EXPECT_LT(last.bytes.size(), kPageBytes);
  ASSERT_TRUE(home.queue().take_last_replies(last).ok());
  EXPECT_EQ(say(""), kOk + value('a') + kOk);
  EXPECT_EQ(say("", 2), "");
  home.vm->output().redirect_now();
  EXPECT_EQ(say(""), kMoved);
  EXPECT_EQ(say("", 2), kMoved + kMoved);
  EXPECT_EQ(say("", 3), kMoved);
}

TEST_F(LentRequests, APipelineOfSmallReadsCrossesInOneRoundTrip) {
  std::string reads;
  for (int i = 0; i < 500; ++i) reads += "GETRANGE 1 0 0\n";
  say(reads);
  forward();
  checkpoint();
  EXPECT_EQ(say("").size(), 500 * value(0).size());
}

TEST_F(LentRequests, AWaitCountsFromWhenThePipelineCame) {
  std::string reads;
  for (int i = 0; i < 100; ++i) reads += "GET 1\n";
  const Instant sent_at = time;
  say(reads);
  for (int round = 0; round < 3; ++round) {
    time += 100ms;
    forward();
    checkpoint();
    say("");
  }
  const Instant since = home.queue().waiting_since().value();
  EXPECT_GT(since, sent_at + 100ms);
  EXPECT_LT(since - home.queue().wait_in_pipeline(), sent_at + 2ms);
}

TEST_F(LentRequests, WithoutTheLastRepliesOnlyTheConnectionsThatWaitAreClosed) {
  say("SET 1 a\n");
  forward();
  checkpoint();
  give_leave();
  EXPECT_EQ(say("SET 1 b\nSELECT 0\n"), kOk);
  say("", 2);
  time += 2s;
  EXPECT_EQ(say("SET 1 c\n"), "");
  EXPECT_TRUE(home.guest->connection(1).finished());
  EXPECT_EQ(say("SET 1 d\n", 2), kMoved);
}

TEST_F(LentRequests, AGivenUpWriteThatIsStillOnItsWayLandsBeforeTheNext) {
  say("SET 1 a\n");
  home.guest->disconnect(1);
  say("SET 1 b\nGETRANGE 1 0 0\n");  // Another client, with the same id.
  home.vm->take_residence();
  EXPECT_EQ(say("GETRANGE 1 0 0\n"), kOk + value('b') + value('b'));
}

TEST_F(LentRequests, ANewProcessGivesNobodyTheRepliesOfTheLast) {
  say("SET 1 a\n");
  home.relaunch(host);
  say("GETRANGE 1 0 0\n");
  forward();
  checkpoint();
  EXPECT_EQ(say(""), value('a'));
}

TEST_F(LentRequests, TheDestinationServesNobodyBeforeTheCommit) {
  std::swap(home, away);
  EXPECT_EQ(say("SET 1 a\n"), "");
  EXPECT_TRUE(home.guest->connection(1).finished());
  const Vm::Stop stop(*home.vm);
  EXPECT_THAT(home.vm->lending()->take_checkpoint().written, testing::IsEmpty());
}

TEST_F(LentRequests, MoreThanTheQueueHoldsGoRoundItWhole) {
  constexpr int kClients = 12;
  std::array<std::string, kClients> expected;
  std::array<std::string, kClients> replies;
  for (int client = 0; client < kClients; ++client) {
    std::string requests;
    for (int i = 0; i < 40; ++i) {
      const std::string page = fmt::format("{:x>4096}", 100 * client + i);
      requests += fmt::format("SET {0} {1}\nGET {0}\nGET {0}\n", client, page);
      expected.at(client) += kOk + fmt::format("$4096\r\n{0}\r\n$4096\r\n{0}\r\n", page);
    }
    say(requests, client);
  }
  for (int round = 0; round < 50; ++round) {
    forward();
    checkpoint();
    for (int client = 0; client < kClients; ++client) replies.at(client) += say("", client);
  }
  EXPECT_TRUE(replies == expected);
}

TEST_F(LentRequests, WhatDoesNotFitTheQueueIsRefused) {
  for (const Excerpt& wrong : {Excerpt{.offset = 1}, Excerpt{.consumed = 1},
                               Excerpt{.bytes = std::string(Ring::kBytes + 1, 'x')}}) {
    EXPECT_FALSE(away.queue().take_requests(wrong).ok());
    EXPECT_FALSE(home.queue().take_last_replies(wrong).ok());
  }
}

TEST_F(LentRequests, AMoveWaitsForAReplyThatHasBegunButNotForEver) {
  home.guest->connection(2).back_up(time, false);
  time += 1s;
  say("SET 1 a\r\n");
  forward();
  checkpoint();
  EXPECT_EQ(say(""), kOk);
  EXPECT_EQ(say("SET 1 b\r\n", 2), "+");
  EXPECT_FALSE(home.queue().is_ready_to_move(time));
  EXPECT_FALSE(home.queue().is_ready_to_move(time + 400ms));
  EXPECT_TRUE(home.queue().is_ready_to_move(time + 500ms));

  home.guest->connection(2).back_up(time, false);
  run();
  EXPECT_FALSE(home.queue().is_ready_to_move(time));
  forward();
  checkpoint();
  EXPECT_EQ(say("", 2), "OK\r\n");
  EXPECT_TRUE(home.queue().is_ready_to_move(time));
}

}  // namespace
}  // namespace caravan
