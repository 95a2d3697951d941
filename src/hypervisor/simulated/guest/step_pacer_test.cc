#include "hypervisor/simulated/guest/step_pacer.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

TEST(StepPacer, ASlowGuestThatComesBackAheadDoesNotWaitForItsNextStepAfresh) {
  WorkloadSpec spec;
  spec.reads_per_s = 1;
  spec.writes_per_s = 0;
  StepPacer pacer(spec);
  const Instant left{1h};
  pacer.advance(left, /*last_step_time=*/0, /*next_step_time=*/1);
  pacer.advance(left + 5s, 7, 8);
  EXPECT_LT(pacer.wake_for(8), left + 5s + 25ms);
  pacer.advance(left + 5s + 25ms, 7, 8);
  EXPECT_TRUE(pacer.due(8));
  EXPECT_GT(pacer.wake_for(9), left + 5s + 900ms);
}

}  // namespace
}  // namespace caravan
