#include "migration/transport/window_limiter.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "base/socket.h"
#include "migration/transport/path.h"

namespace caravan {
namespace {

TEST(WindowLimiter, TheWindowOfASlowStreamStillHoldsAWholeSegment) {
  const Fd listener = listen_on(Endpoint::parse("127.0.0.1:0").value()).value();
  const Fd sender = connect_to(Endpoint::of_socket(listener), 30s).value();
  ASSERT_TRUE(wait_for(listener.get(), POLLIN, 30s));
  const Fd receiver = accept_from(listener);

  const QueueGauge gauge;
  WindowLimiter(receiver.get(), gauge, /*yields=*/true).tend(Clock::now());

  uint32_t window = 0;
  socklen_t size = sizeof window;
  ASSERT_EQ(::getsockopt(receiver.get(), IPPROTO_TCP, TCP_WINDOW_CLAMP, &window, &size), 0);
  EXPECT_GE(window, info_of(sender.get()).tcpi_advmss);
}

// A window over a round trip gives a rate, up to the link's. The rest of the window is the queue.
TEST(Yielder, KeepsJustUnderWhatTheLinkCarriesAndFollowsItUpAgain) {
  constexpr double kRoundTripS = 700e-6;
  Yielder yielder;
  Instant now{1h};
  std::optional<Duration> queue;
  const auto mean_window_after = [&](Duration settling, double link_bytes_per_s) {
    double sum = 0;
    for (const Instant settled = now + settling; now < settled + 1s; now += 10ms) {
      const double window = yielder.window_bytes(3e3, 200e3, queue, now);
      queue.reset();
      if (window > link_bytes_per_s * kRoundTripS) queue = from_seconds(window / link_bytes_per_s);
      if (now >= settled) sum += window;
    }
    return sum / 100;
  };
  EXPECT_NEAR(mean_window_after(500ms, 50e6), 34e3, 1e3);
  EXPECT_NEAR(mean_window_after(50ms, 250e3), 3e3, 1);
  EXPECT_TRUE(yielder.spent());
  EXPECT_NEAR(mean_window_after(1500ms, 1e9), 200e3, 1);
  EXPECT_FALSE(yielder.spent());
}

// The mean window over 10 s, on a link whose queue holds `foreign_bytes` of somebody else's.
double contend(double link_bytes_per_s, double foreign_bytes, double usual_bytes) {
  Contender contender;
  double window = usual_bytes;
  double received = 0;
  double sum = 0;
  for (Instant now{1h}; now < Instant{1h} + 10s; now += 10ms) {
    const double queue_s = (window + foreign_bytes) / link_bytes_per_s;
    received += window / queue_s / 100;
    window = std::max(usual_bytes, contender.window_bytes(usual_bytes, from_seconds(queue_s),
                                                          static_cast<uint64_t>(received), now));
    sum += window;
  }
  return sum / 1000;
}

TEST(Contender, TakesAShareBehindSomebodyElsesQueue) {
  EXPECT_GT(contend(125e6, 1e6, 24e3), 500e3);
}

TEST(Contender, DoesNotFillTheQueueOfASlowLink) { EXPECT_LT(contend(250e3, 0, 3e3), 3.6e3); }

// A stream whose window would be 100 kB, on a link that starts at 1 Gbit/s.
class CeilingTest : public testing::Test {
 protected:
  struct Seen {
    Duration longest_queue{};
    double bytes_per_s = 0;
  };

  Seen run(Duration time, double link_bytes_per_s, Duration foreign_queue = 0s) {
    constexpr Duration kPath = 200us;
    Seen seen;
    const double before = received_;
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      const Duration queue =
          std::max(foreign_queue, from_seconds(window_ / link_bytes_per_s) - kPath);
      received_ += window_ / to_seconds(kPath + queue) / 100;
      window_ = std::clamp(
          ceiling_.window_bytes(queue, kPath, static_cast<uint64_t>(received_), now_), 3e3, 100e3);
      seen.longest_queue = std::max(seen.longest_queue, queue);
    }
    seen.bytes_per_s = (received_ - before) / to_seconds(time);
    return seen;
  }

  void SetUp() override { EXPECT_GT(run(1s, 125e6).bytes_per_s, 124e6); }

 private:
  Ceiling ceiling_;
  Instant now_{1h};
  double window_ = 100e3;
  double received_ = 0;
};

TEST_F(CeilingTest, KeepsALinkThatFallsFullAndItsQueueShortAndFollowsItUpAgain) {
  EXPECT_GT(run(1s, 250e3).longest_queue, 300ms);
  const Seen slow = run(20s, 250e3);
  EXPECT_LT(slow.longest_queue, 100ms);
  EXPECT_GT(slow.bytes_per_s, 249e3);
  EXPECT_GT(run(1s, 125e6).bytes_per_s, 120e6);
}

TEST_F(CeilingTest, LosesLittleBehindSomebodyElsesQueue) {
  EXPECT_GT(run(60s, 125e6, 200ms).bytes_per_s, 0.9 * 100e3 / 0.2);
}

}  // namespace
}  // namespace caravan
