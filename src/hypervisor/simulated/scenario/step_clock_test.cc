#include "hypervisor/simulated/scenario/step_clock.h"

#include <gtest/gtest.h>

#include <cmath>

namespace caravan {
namespace {

TEST(StepClock, StepsFallDueAtTheSumOfTheRates) {
  EXPECT_EQ(StepClock({}).steps_due(123, 10), 55'000);
  EXPECT_EQ(StepClock({.writes_per_s = 0}).steps_due(0, 2), 10'000);
  EXPECT_EQ(StepClock({.writes_per_s = 0, .reads_per_s = 0}).steps_due(0, 2), 0);
  EXPECT_TRUE(std::isinf(StepClock({.reads_per_s = 0}).read_time(1)));
}

TEST(StepClock, NothingIsDuePastMaxSteps) {
  const StepClock clock({.max_steps = 1000});
  EXPECT_EQ(clock.steps_due(400, 10), 600);
  EXPECT_EQ(clock.steps_due(1000, 10), 0);
}

TEST(StepClock, ABurstMultipliesWritesForItsShareOfTheCycle) {
  const StepClock clock({.writes_per_s = 100, .reads_per_s = 0, .burst = {60, 10, 8}});
  constexpr uint64_t kPerCycle = 50 * 100 + 10 * 800;
  EXPECT_EQ(clock.steps_due(777, 60), kPerCycle);

  int hurried = 0;
  for (uint64_t n = 1; n <= kPerCycle; ++n) {
    hurried += clock.write_time(n + 1) - clock.write_time(n) < 1.01 / 800;
    if (n % 1000 != 0) continue;
    EXPECT_EQ(clock.steps_due(n, clock.write_time(n + 500) - clock.write_time(n)), 500);
  }
  EXPECT_NEAR(hurried, 8000, 2);
}

TEST(StepClock, EachGuestBurstsAtItsOwnPhase) {
  EXPECT_NE(StepClock({.name = "a-0", .burst = {60, 30, 8}}).steps_due(0, 30),
            StepClock({.name = "a-1", .burst = {60, 30, 8}}).steps_due(0, 30));
}

}  // namespace
}  // namespace caravan
