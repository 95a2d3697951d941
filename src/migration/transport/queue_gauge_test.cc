#include "migration/transport/queue_gauge.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

// Two ends whose clocks disagree, 100 microseconds apart.
class QueueGauges : public testing::Test {
 protected:
  static constexpr Duration kOneWay = 100us;

  void exchange_for(Duration time, Duration queue_there, Duration queue_back) {
    for (const Duration end = now_ + time; now_ < end; now_ += QueueGauge::kProbeInterval) {
      offset_ += drift_per_probe_;
      far_.hear(near_.probe(now_, 2 * kOneWay), now_ + offset_ + kOneWay + queue_there);
      near_.hear(far_.probe(now_ + offset_, 2 * kOneWay), now_ + kOneWay + queue_back);
    }
  }

  void expect_queues(double there_ms, double back_ms) const {
    EXPECT_NEAR(to_milliseconds(far_.standing_inbound()), there_ms, 0.1);
    EXPECT_NEAR(to_milliseconds(near_.mean_outbound()), there_ms, 0.1);
    EXPECT_NEAR(to_milliseconds(near_.standing_inbound()), back_ms, 0.1);
    EXPECT_NEAR(to_milliseconds(far_.mean_outbound()), back_ms, 0.1);
  }

  QueueGauge near_;
  QueueGauge far_;
  Duration now_ = 500'000h;
  Duration offset_ = -37min;
  Duration drift_per_probe_{};
};

TEST_F(QueueGauges, TellTheTwoDirectionsApart) {
  exchange_for(50ms, 0ms, 0ms);
  exchange_for(2s, 1ms, 30ms);
  expect_queues(1, 30);
  exchange_for(2s, 3ms, 0ms);
  expect_queues(3, 0);
}

TEST_F(QueueGauges, FollowClocksThatDriftWhileOneDirectionAlwaysHasAQueue) {
  exchange_for(50ms, 0ms, 0ms);
  for (const Duration drift : {500ns, -500ns}) {
    drift_per_probe_ = drift;
    exchange_for(10min, 700us, 0ms);
    expect_queues(0.7, 0);
  }
}

TEST_F(QueueGauges, RecoverFromAClockThatIsSet) {
  for (const Duration step : {0s, 5s, -9s}) {
    offset_ += step;
    exchange_for(50ms, 0ms, 0ms);
    exchange_for(2s, 700us, 0ms);
    expect_queues(0.7, 0);
  }
}

TEST_F(QueueGauges, MakeLittleOfProbesThatSatOutACut) {
  exchange_for(1s, 0ms, 0ms);
  exchange_for(20ms, 0ms, 2s);
  EXPECT_LT(near_.standing_inbound(), 100us);
  EXPECT_LT(far_.mean_outbound(), 500us);
}

TEST_F(QueueGauges, ForgetALongQueueAsSoonAsItHasGone) {
  exchange_for(50ms, 0ms, 0ms);
  exchange_for(2s, 0ms, 50ms);
  exchange_for(50ms, 0ms, 0ms);
  EXPECT_LE(far_.mean_outbound(), 2ms);
}

TEST_F(QueueGauges, IgnoreAbsurdProbes) {
  exchange_for(50ms, 0ms, 0ms);
  for (const std::byte fill : {std::byte{0x7f}, std::byte{0x80}}) {
    QueueGauge::Probe probe;
    probe.fill(fill);
    near_.hear(probe, now_);
  }
  exchange_for(2s, 1ms, 1ms);
  expect_queues(1, 1);
}

}  // namespace
}  // namespace caravan
