#include "migration/policy/link_gauge.h"

#include <gtest/gtest.h>

namespace caravan::policy {
namespace {

// The link carries 1,000 pages a second.
double after(Duration time, Duration round_trip) {
  LinkGauge gauge(/*bandwidth_bits_per_s=*/5000 * kPageBytes * 8);
  for (int tick = 0; tick * 10ms <= time; ++tick)
    gauge.delivered(kPageBytes * 10 * tick, round_trip, Instant(1s + tick * 10ms));
  return gauge.pages_per_s();
}

TEST(LinkGauge, AssumesTheLimitUntilTcpHasGatheredSpeed) {
  const struct {
    Duration time;
    Duration round_trip;
    double pages_per_s;
  } kCases[] = {
      {100ms, 1ms, 5000},  {110ms, 1ms, 1000}, {200ms, 30ms, 5000},
      {230ms, 30ms, 1000}, {5s, 1s, 1000},
  };
  for (const auto& [time, round_trip, pages_per_s] : kCases)
    EXPECT_NEAR(after(time, round_trip), pages_per_s, 1) << to_seconds(time);
}

TEST(LinkGauge, ForgetsASlowStartAtOnceButIsNotFooledByLateHeartbeats) {
  LinkGauge gauge(/*bandwidth_bits_per_s=*/0);
  uint64_t pages = 0;
  for (int tick = 0; tick < 300; ++tick) {
    const int heard = tick >= 200 && tick < 220 ? 220 : tick;
    gauge.delivered(kPageBytes * (pages += 100), 1ms, Instant(1s + heard * 10ms));
    if (tick > 100) {
      ASSERT_LT(gauge.pages_per_s(), 11'000) << tick;
    }
  }
  for (int tick = 300; tick < 310; ++tick)
    gauge.delivered(kPageBytes * (pages += 5000), 1ms, Instant(1s + tick * 10ms));
  EXPECT_NEAR(gauge.pages_per_s(), 500'000, 1);
}

TEST(LinkGauge, TakesNoSlowHostForASlowLink) {
  const struct {
    const char* what;
    int busy_in_ten;
    uint64_t limit_pages_per_s;
    double proven;
  } kCases[] = {
      {"a slow link", 10, 0, 1000},
      {"a link that waits half of the time", 5, 0, 2000},
      {"one that always does", 0, 0, 1'000'000},
      {"the operator's limit", 0, 5000, 5000},
  };
  for (const auto& [what, busy_in_ten, limit_pages_per_s, proven] : kCases) {
    LinkGauge gauge(limit_pages_per_s * kPageBytes * 8);
    for (int tick = 0; tick < 500; ++tick) {
      gauge.delivered(kPageBytes * 10 * tick, 1ms, Instant(1s + tick * 10ms));
      gauge.note_use(tick * busy_in_ten % 10 < busy_in_ten);
    }
    EXPECT_NEAR(gauge.pages_per_s(), 1000, 1) << what;
    EXPECT_NEAR(gauge.proven_pages_per_s(), proven, proven / 5) << what;
  }
}

TEST(LinkGauge, KeepsItsRateWhileThereIsLittleToSend) {
  LinkGauge gauge(/*bandwidth_bits_per_s=*/0);
  uint64_t pages = 0;
  for (int tick = 0; tick < 600; ++tick) {
    const Instant now(1s + tick * 10ms);
    if (tick / 100 % 2 == 0) {
      gauge.delivered(kPageBytes * (pages += 100), 1ms, now);
    } else {
      gauge.pass_over(kPageBytes * ++pages, now);
    }
    if (tick > 50) {
      ASSERT_NEAR(gauge.pages_per_s(), 10'000, 1) << tick;
    }
  }
}

TEST(LinkGauge, TakesNoBurstOnASlowLinkForAChange) {
  LinkGauge gauge(/*bandwidth_bits_per_s=*/0);
  for (int tick = 0; tick < 20'000; ++tick) {
    gauge.delivered(kPageBytes * 16 * (tick / 200), 1ms, Instant(1s + tick * 10ms));
    if (tick > 10'000) {
      ASSERT_NEAR(gauge.pages_per_s(), 8, 1) << tick;
    }
  }
}

}  // namespace
}  // namespace caravan::policy
