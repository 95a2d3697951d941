#include "migration/transport/link.h"

#include <algorithm>
#include <array>
#include <latch>
#include <numeric>
#include <thread>

#include "migration/transport/greeting.h"
#include "migration/transport/testing.h"

namespace caravan {
namespace {

constexpr uint32_t kMessages = 500;  // On each lane, each way.
constexpr size_t kBulkStreams = 3;

bool eventually(const std::atomic<bool>& flag) {
  for (const Instant start = Clock::now(); !flag && Clock::now() - start < kTestPatience / 2;) {
    std::this_thread::sleep_for(1ms);
  }
  return flag;
}

// Sends numbered messages on both lanes, and notes those that it gets.
struct End {
  void start() {
    link.start({.produce = [this](Lane lane, Message& message) { return produce(lane, message); },
                .consume = [this](Lane lane, const Message& message) { consume(lane, message); },
                .failed = [this](const Status&) { failed = true; }});
  }

  bool produce(Lane lane, Message& message) {
    const std::lock_guard lock(mutex);
    if (sent[raw(lane)] == kMessages) return false;
    message.header.mutable_frames()->set_stamp(sent[raw(lane)]++);
    return true;
  }

  void consume(Lane lane, const Message& message) {
    const std::lock_guard lock(mutex);
    received[raw(lane)].push_back(message.header.frames().stamp());
    all_received.count_down();
  }

  std::array<std::vector<uint32_t>, 2> received;  // By lane.
  std::latch all_received{std::ptrdiff_t{2} * kMessages};
  std::atomic<bool> failed = false;
  std::mutex mutex;
  std::array<uint32_t, 2> sent{};
  Link link{0};  // Last, so that its threads end first.
};

class Links : public testing::Test {
 protected:
  // Returns what the destination made of the streams.
  Status connect(Duration patience, size_t bulk_streams = kBulkStreams) {
    Status joined;
    std::jthread answering([&] {
      for (size_t i = 0; i < 3 + bulk_streams; ++i) {
        joined.Update(must(answer(port_.accept(), nullptr, patience)).join(destination_.link));
      }
    });
    wire::Hello hello;
    hello.set_migration("m-1");
    hello.set_source("a");
    dial(source_.link, {"b", port_.address()}, hello, bulk_streams, nullptr, patience)
        .IgnoreError();
    answering.join();
    return joined;
  }

  LoopbackPort port_;
  End source_;
  End destination_;
};

TEST_F(Links, DeliverEverythingOnceAndInOrderOnAllButTheForwardBulkLane) {
  must(connect(kTestPatience));
  for (End* end : {&source_, &destination_}) end->start();
  for (End* end : {&source_, &destination_}) end->all_received.wait();
  for (End* end : {&source_, &destination_}) end->link.close();

  std::vector<uint32_t> expected(kMessages);
  std::iota(expected.begin(), expected.end(), 0);
  std::ranges::sort(destination_.received[raw(Lane::kBulk)]);
  EXPECT_THAT(source_.received, testing::Each(expected));
  EXPECT_THAT(destination_.received, testing::Each(expected));
}

// Whoever asks may hold the host's lock, for which a pump waits.
TEST_F(Links, SayHowTheyAreDoingWhileTheirClosingWaitsForAPump) {
  must(connect(kTestPatience));
  std::atomic<bool> held = false;
  std::atomic<bool> answered = false;
  std::atomic<bool> in_time = true;
  const auto wait_for_the_answer = [&](Lane, Message&) {
    held = true;
    if (!eventually(answered)) in_time = false;
    return false;
  };
  const auto ignore = [](const auto&...) {};
  source_.link.start({wait_for_the_answer, ignore, ignore});
  destination_.start();
  ASSERT_TRUE(eventually(held));
  std::jthread closing([&] { source_.link.close(); });
  EXPECT_TRUE(eventually(destination_.failed));
  source_.link.bottleneck();
  source_.link.cut_off();
  answered = true;
  closing.join();
  EXPECT_TRUE(in_time);
}

TEST_F(Links, LetOnlyBriefMessagesPassWhileALargeOneIsPaidFor) {
  must(connect(kTestPatience));
  source_.link.set_bandwidth(8);
  std::atomic<int> large = 0;
  std::atomic<bool> brief_came = false;
  const auto produce = [&](Lane lane, Message& message) {
    if (lane == Lane::kBulk) return false;
    message.fill_with_padding(1);  // It takes over an hour.
    ++large;
    return true;
  };
  const auto produce_brief = [&](Message& message) {
    message.clear();
    message.header.mutable_heartbeat();
    return !brief_came;
  };
  const auto ignore = [](const auto&...) {};
  source_.link.start({produce, ignore, ignore, produce_brief});
  destination_.link.start({[](Lane, Message&) { return false; },
                           [&](Lane, const Message& message) {
                             if (message.header.has_heartbeat()) brief_came = true;
                           },
                           ignore});
  EXPECT_TRUE(eventually(brief_came));
  for (End* end : {&source_, &destination_}) end->link.close();
  EXPECT_LE(large, 1);
}

// The way back is one stream. Its receiver is held up, as by the host's lock, until all is sent.
TEST_F(Links, CarryDigestsInRunsAndInOrderWithOtherMessages) {
  constexpr uint32_t kCount = 200;
  must(connect(kTestPatience));
  uint32_t sent = 0;
  size_t longest_sent = 0;
  std::atomic<bool> all_sent = false;
  const auto next = [&](Message& message) {
    message.clear();
    all_sent = sent == kCount;
    if (all_sent) return false;
    sent % 100 == 50 ? message.header.mutable_frames()->set_stamp(sent)
                     : message.header.mutable_digests()->set_guest(sent);
    ++sent;
    return true;
  };
  const auto next_run = [&](size_t most, std::vector<Message>& run, Message& message) {
    if (!next(message)) return false;
    for (; run.size() < most && sent < kCount && Carrier::joins_runs(message); next(message))
      run.push_back({.header = message.header});
    longest_sent = std::max(longest_sent, run.size());
    return true;
  };

  std::vector<uint32_t> received;
  size_t longest_received = 0;
  std::atomic<bool> all_received = false;
  const auto note = [&](std::span<const Message> run) {
    eventually(all_sent);
    for (const Message& message : run)
      received.push_back(message.header.digests().guest() + message.header.frames().stamp());
    longest_received = std::max(longest_received, run.size());
    all_received = received.size() == kCount;
  };
  const auto ignore = [](const auto&...) {};
  source_.link.start({.produce = [](Lane, Message&) { return false; },
                      .consume =
                          [&](Lane, const Message& message) {
                            note({&message, 1});
                          },
                      .failed = ignore,
                      .consume_run = note});
  destination_.link.start(
      {.produce = [&](Lane lane, Message& message) { return lane == Lane::kBulk && next(message); },
       .consume = ignore,
       .failed = ignore,
       .produce_run = next_run});
  EXPECT_TRUE(eventually(all_received));
  for (End* end : {&source_, &destination_}) end->link.close();

  std::vector<uint32_t> expected(kCount);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(received, expected);
  EXPECT_GT(longest_sent, 0U);
  EXPECT_GT(longest_received, 1U);
}

TEST_F(Links, FailWhenThePeerHangsUp) {
  must(connect(kTestPatience));
  source_.start();
  destination_.link.close();
  EXPECT_TRUE(eventually(source_.failed));
}

TEST_F(Links, FailWhenThePeerIsSilent) {
  must(connect(2s));
  source_.start();
  EXPECT_TRUE(eventually(source_.failed));
}

TEST_F(Links, CountEachStreamThatComesAsLife) {
  std::atomic<int> parts = 0;
  Link link(0);
  link.start({.produce = [](Lane, Message&) { return false; },
              .consume = [](Lane, const Message&) {},
              .failed = [](const Status&) {},
              .consume_part = [&] { ++parts; }});
  std::jthread answering([&] {
    for (int i = 0; i < 4; ++i)
      must(must(answer(port_.accept(), nullptr, kTestPatience)).join(link));
  });
  wire::Hello hello;
  hello.set_migration("m-1");
  hello.set_source("a");
  must(dial(source_.link, {"b", port_.address()}, hello, 1, nullptr, kTestPatience));
  answering.join();
  link.close();
  EXPECT_EQ(parts, 4);
}

TEST_F(Links, TakeOnlySoManyStreams) {
  EXPECT_THAT(connect(kTestPatience, Link::kMaxBulkStreams + 1),
              FailsWith(Code::kInvalidArgument, "a stream too many"));
}

TEST_F(Links, TakeNoStreamOnceClosed) {
  destination_.link.close();
  EXPECT_THAT(connect(kTestPatience), FailsWith(Code::kAborted, "over"));
}

TEST(Pacer, ChargesForBytesAndSavesUpOnlyALittle) {
  Pacer pacer(8'000'000);
  const Instant start{1h};
  pacer.charge(1'000'000, start);
  EXPECT_NEAR(to_seconds(pacer.debt(start)), 1, 0.01);
  pacer.charge(500'000, start + 500ms);
  EXPECT_NEAR(to_seconds(pacer.debt(start + 500ms)), 1, 0.01);
  pacer.charge(1'000'000, start + 1min);
  EXPECT_NEAR(to_seconds(pacer.debt(start + 1min)), 1, 0.01);
}

TEST(Pacer, LetsASenderWithABacklogMakeUpForALateWakeUp) {
  Pacer pacer(8'000'000);
  const Instant start{1h};
  pacer.charge(10'000, start);
  pacer.note_backlog(true);
  pacer.charge(10'000, start + 40ms);
  EXPECT_NEAR(to_milliseconds(pacer.debt(start + 40ms)), -20, 4);
  pacer.note_backlog(false);
  pacer.charge(10'000, start + 80ms);
  EXPECT_NEAR(to_milliseconds(pacer.debt(start + 80ms)), 10, 4);
}

TEST(Pacer, PaysWhatItOwesAtANewRate) {
  Pacer pacer(8'000);
  const Instant start{1h};
  pacer.charge(1'000'000, start);
  pacer.set_rate(8'000'000, start);
  EXPECT_NEAR(to_seconds(pacer.debt(start)), 1, 0.01);
  pacer.set_rate(0, start);
  pacer.charge(1'000'000, start);
  EXPECT_LT(pacer.debt(start), 0s);
  pacer.set_rate(4'000'000, start);
  pacer.charge(1'000'000, start);
  EXPECT_NEAR(to_seconds(pacer.debt(start)), 2, 0.01);
}

TEST(LossCounter, TellsSteadyLossFromACut) {
  const auto look = [](LossCounter& counter, tcp_info& info, uint32_t delivered, uint32_t resent) {
    info.tcpi_delivered += delivered;
    info.tcpi_data_segs_out += delivered + resent;
    info.tcpi_total_retrans += resent;
    return counter.look(info);
  };
  LossCounter counter;
  tcp_info info{};
  for (int i = 0; i < 20; ++i) EXPECT_FALSE(look(counter, info, 0, 1));
  EXPECT_FALSE(look(counter, info, 100, 80));
  for (int i = 0; i < 10; ++i) look(counter, info, 4000, 4);
  EXPECT_TRUE(look(counter, info, 4000, 4));
}

TEST(Pacer, WithoutALimitHasNoDebt) {
  Pacer pacer(0);
  pacer.charge(1'000'000'000, Instant{1h});
  EXPECT_LT(pacer.debt(Instant{1h}), 0s);
}

}  // namespace
}  // namespace caravan
