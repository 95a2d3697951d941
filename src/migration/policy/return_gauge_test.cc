#include "migration/policy/return_gauge.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace caravan::policy {
namespace {

class ReturnGaugeTest : public testing::Test {
 protected:
  static constexpr double kThere = 30'000;

  // Checkpoints arrive at this rate for so long, with a heartbeat every 10 ms.
  void carry(uint64_t pages_per_s, bool backlogged, Duration time) {
    sample_.backlogged = backlogged;
    for (const Instant end = now_ + time; now_ < end;) {
      sample_.checkpoint_bytes = sample_.bytes += pages_per_s / 100 * kPageBytes;
      gauge_.hear(sample_, now_ += 10ms);
    }
  }
  double capacity() const { return gauge_.figures(kThere).pages_per_s; }

  ReturnGauge gauge_;
  ReturnGauge::Sample sample_;
  Instant now_{1s};
};

TEST_F(ReturnGaugeTest, FallsOnlyWhileTheDestinationIsBacklogged) {
  carry(5000, false, 1s);
  EXPECT_EQ(capacity(), kThere);
  carry(9000, true, 50ms);
  EXPECT_NEAR(capacity(), 9000, 1);
  carry(100, false, 1s);
  EXPECT_NEAR(capacity(), 9000, 1);
  carry(20'000, false, 1s);
  EXPECT_NEAR(capacity(), 20'000, 1);
}

TEST_F(ReturnGaugeTest, AssumesNoMoreThanOneStreamCanHaveUnderWay) {
  sample_.round_trip = 100ms;
  carry(0, false, 10ms);
  EXPECT_NEAR(capacity(), 6000, 1);
}

TEST_F(ReturnGaugeTest, LearnsNothingFromACut) {
  carry(9000, true, 1s);
  now_ += 1s;
  carry(9000, true, 10ms);
  EXPECT_NEAR(capacity(), 9000, 1);
}

TEST_F(ReturnGaugeTest, ProbesBrieflyAndOnlyWhileMoreCouldBeUsed) {
  carry(9000, true, 1s);
  EXPECT_EQ(gauge_.probe(7000, kThere, now_), 0);
  EXPECT_EQ(gauge_.probe(10'000, kThere, now_), 200);
  EXPECT_EQ(gauge_.probe(10'000, kThere, now_ + 100ms), 0);
  // It found nothing new, so the next waits twice as long.
  EXPECT_EQ(gauge_.probe(1e6, kThere, now_ + 1s), 0);
  EXPECT_EQ(gauge_.probe(1e6, kThere, now_ + 2s), 600);
}

TEST_F(ReturnGaugeTest, HastensOneProbeOfAFigureThatLoansHaveSet) {
  for (const double lent_writes_per_s : {0, 5000}) {
    now_ += 1min;
    ASSERT_GT(gauge_.probe(10'000, kThere, now_), 0);
    sample_.lent_writes_per_s = lent_writes_per_s;
    carry(500, true, 200ms);
    gauge_.hasten_probe();
    EXPECT_EQ(gauge_.probe(10'000, kThere, now_) > 0, lent_writes_per_s > 0);
    gauge_.hasten_probe();
    EXPECT_EQ(gauge_.probe(10'000, kThere, now_ + 200ms), 0);
  }
}

TEST_F(ReturnGaugeTest, DoesNotProbeAWayBackThatIsAsFastAsTheWayThere) {
  carry(0.9 * kThere, true, 1s);
  EXPECT_EQ(gauge_.probe(1e6, kThere, now_), 0);
}

TEST_F(ReturnGaugeTest, LearnsWhatALoanCosts) {
  sample_.lent_writes_per_s = 20'000;
  EXPECT_EQ(gauge_.figures(kThere).cost, 1);
  carry(10'000, false, 2s);
  EXPECT_NEAR(gauge_.figures(kThere).cost, 0.5, 0.02);
  carry(1000, true, 2s);
  EXPECT_NEAR(gauge_.figures(kThere).cost, 0.5, 0.02);
}

}  // namespace
}  // namespace caravan::policy
