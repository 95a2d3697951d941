#include "migration/policy/link_gauge.h"

#include <gtest/gtest.h>

namespace caravan::policy {
namespace {

// The link carries 1,000 pages a second one way, and 200 come back.
LinkFigures after(Duration time, Duration round_trip, int slowed_percent = 0) {
  LinkGauge gauge(/*bandwidth_bits_per_s=*/5000 * kPageBytes * 8);
  for (int tick = 0; tick * 10ms <= time; ++tick) {
    const Instant now(1s + tick * 10ms);
    gauge.delivered(kPageBytes * 10 * tick, round_trip, now);
    gauge.hear_of_way_back(kPageBytes * 2 * tick, tick % 10 < slowed_percent / 10 ? 1 : 0, now);
  }
  return gauge.figures(round_trip);
}

TEST(LinkGauge, AssumesTheLimitUntilTcpHasGatheredSpeed) {
  const struct {
    Duration time;
    Duration round_trip;
    double there;
    double back;
  } kCases[] = {
      {100ms, 1ms, 5000, 5000},  {110ms, 1ms, 1000, 1000}, {200ms, 30ms, 5000, 5000},
      {230ms, 30ms, 1000, 1000}, {5s, 1s, 1000, 600},
  };
  for (const auto& [time, round_trip, there, back] : kCases) {
    const LinkFigures link = after(time, round_trip);
    EXPECT_NEAR(link.pages_per_s, there, 1) << to_seconds(time);
    EXPECT_NEAR(link.return_pages_per_s, back, 1) << to_seconds(time);
    EXPECT_NEAR(link.checkpoint_pages_per_s, 200, 1) << to_seconds(time);
  }
}

TEST(LinkGauge, TakesTheWayBackForFullWhenGuestsAreSlowedMostOfTheTime) {
  EXPECT_FALSE(after(3s, 1ms, /*slowed_percent=*/40).strained);
  EXPECT_TRUE(after(3s, 1ms, /*slowed_percent=*/60).strained);
}

}  // namespace
}  // namespace caravan::policy
