#include "lab/bench/client_crowd.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

namespace caravan {
namespace {

using testing::HasSubstr;

constexpr Duration kPatience = 30s;

// A guest's port. `mischief` sees the number of each request, and may give a reply in place of
// executing it. An empty one hangs up.
class FakePort {
 public:
  using Mischief = std::function<std::optional<std::string>(int request)>;

  FakePort(ClientValues& memory, Mischief mischief)
      : memory_(memory), mischief_(std::move(mischief)) {}

  Endpoint address() const { return Endpoint::of_socket(listener_); }
  void wait_for_requests(int count) const { wait_until(requests_, count); }
  void wait_for_a_read() const { wait_until(reads_, 1); }

 private:
  static void wait_until(const std::atomic<int>& counter, int count) {
    const Instant deadline = Clock::now() + kPatience;
    while (counter < count && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
    EXPECT_GE(counter, count);
  }

  void serve(const std::stop_token& stop) {
    Fd connection;
    while (!stop.stop_requested()) {
      if (Fd newer = accept_from(listener_)) connection = std::move(newer);
      if (!wait_for(connection.get(), POLLIN, 1ms)) continue;
      std::array<char, 256> request;
      const ssize_t size = ::recv(connection.get(), request.data(), request.size(), 0);
      const std::string reply = size > 0 ? answer({request.data(), size_t(size)}) : "";
      ::send(connection.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
      if (reply.empty()) connection = Fd();
    }
  }

  std::string answer(std::string_view request) {
    if (const auto reply = mischief_(requests_++)) return *reply;
    const std::vector<std::string> lines = absl::StrSplit(std::string(request), "\r\n");
    std::string& page = memory_[std::stoi(lines[4])];
    if (lines[2] == "GET") {
      ++reads_;
      return fmt::format("${}\r\n{}\r\n", page.size(), page);
    }
    (page = lines[6]).resize(kPageBytes);
    return "+OK\r\n";
  }

  ClientValues& memory_;
  Mischief mischief_;
  Fd listener_ = listen_on(*Endpoint::parse("127.0.0.1:0")).value();
  std::atomic<int> requests_ = 0;
  std::atomic<int> reads_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { serve(stop); }};
};

FakePort::Mischief after(int requests, std::string reply) {
  return [=](int request) { return request < requests ? std::nullopt : std::optional(reply); };
}

std::string moved_to(const FakePort& port) {
  return fmt::format("-MOVED 0 {}\r\n", port.address().to_string());
}

TEST(ClientCrowd, FollowsAGuestAwayAndBackAndTimesTheWholeWait) {
  ClientValues memory;
  const Instant start = Clock::now();
  const FakePort destination(memory, after(20, ""));
  const FakePort source(memory, [&](int request) -> std::optional<std::string> {
    if (request != 20) return std::nullopt;
    std::this_thread::sleep_for(50ms);
    return moved_to(destination);
  });
  ClientCrowd crowd({{"a", source.address()}}, 1);
  ASSERT_EQ(crowd.warm_up(kPatience), ok());
  source.wait_for_requests(40);
  destination.wait_for_requests(21);
  ASSERT_EQ(crowd.finish(kPatience), ok());

  EXPECT_GE(crowd.waits_between(start, Clock::now()).max_stall_ms, 50);
  EXPECT_EQ(crowd.waits_between(Clock::now(), kNever).replies, 0);
  for (uint32_t page = 0; page < kClientPages; ++page) {
    EXPECT_TRUE(page_holds(memory[page], crowd.values_of("a")[page]));
  }
}

TEST(ClientCrowd, CountsAWaitBetweenTwoAddressesThatNameEachOtherAsOneStall) {
  ClientValues memory;
  const Instant start = Clock::now();
  std::atomic<const FakePort*> home = nullptr;
  const FakePort destination(memory, [&](int request) -> std::optional<std::string> {
    if (request >= 10) return std::nullopt;
    std::this_thread::sleep_for(5ms);
    return moved_to(*home);
  });
  const FakePort source(memory, after(20, moved_to(destination)));
  home = &source;
  ClientCrowd crowd({{"a", source.address()}}, 1);
  destination.wait_for_requests(20);
  ASSERT_EQ(crowd.finish(kPatience), ok());
  EXPECT_GE(crowd.waits_between(start, Clock::now()).max_stall_ms, 50);
}

TEST(ClientCrowd, CatchesAnAcknowledgedWriteThatWasLost) {
  ClientValues memory;
  const FakePort port(memory, [&](int) {
    memory.fill(std::string(kPageBytes, '\0'));
    return std::nullopt;
  });
  ClientCrowd crowd({{"a", port.address()}}, 1);
  port.wait_for_a_read();
  EXPECT_THAT(message_of(crowd.finish(kPatience)), HasSubstr("answered GET"));
}

TEST(ClientCrowd, CatchesAGuestThatStopsAnswering) {
  ClientValues memory;
  const FakePort port(memory, after(3, ""));
  ClientCrowd crowd({{"a", port.address()}}, 1);
  port.wait_for_requests(5);
  EXPECT_THAT(message_of(crowd.finish(20ms)), HasSubstr("unanswered"));
}

}  // namespace
}  // namespace caravan
