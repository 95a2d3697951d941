#include "base/meters.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

TEST(RateMeter, IsRightFromTheSecondSampleAndForgetsThePast) {
  RateMeter meter(1s);
  Instant now{1h};
  uint64_t total = 5000;
  meter.sample(total, now);
  EXPECT_EQ(meter.per_second(), 0);

  meter.sample(total += 10, now += 100ms);
  EXPECT_NEAR(meter.per_second(), 100, 0.01);
  for (int i = 0; i < 100; ++i) meter.sample(total += 1, now += 100ms);
  EXPECT_NEAR(meter.per_second(), 10, 0.01);
}

TEST(Histogram, KeepsQuantilesToWithinFivePercent) {
  Histogram histogram;
  EXPECT_EQ(histogram.quantile(0.5), 0s);
  for (int i = 1; i <= 1000; ++i) histogram.record(i * 1ms);
  EXPECT_NEAR(to_milliseconds(histogram.quantile(0.5)), 500, 25);
  EXPECT_NEAR(to_milliseconds(histogram.quantile(0.99)), 990, 50);
  EXPECT_LE(histogram.quantile(1), 1s);
}

TEST(Histogram, TakesValuesBeyondItsRange) {
  Histogram histogram;
  histogram.record(0s);
  histogram.record(1000h);
  EXPECT_LE(histogram.quantile(0.5), 1us);
  EXPECT_EQ(histogram.max(), 1000h);
}

}  // namespace
}  // namespace caravan
