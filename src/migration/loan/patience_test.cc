#include "migration/loan/patience.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace caravan {
namespace {

constexpr Instant kAsked(1h);

TEST(Patience, EndsWithinASecondHoweverManyOthersAreAnswered) {
  EXPECT_LT(end_of_patience({kAsked, kAsked + 700ms}), kAsked + 1s);
}

TEST(Patience, WithALastResortLastsWhileThatAnswers) {
  EXPECT_GT(end_of_patience({kAsked, kAsked + 1500ms, true}), kAsked + 2s);
  EXPECT_LT(end_of_patience({kAsked, kAsked + 100ms, true}), kAsked + 1100ms);
  EXPECT_EQ(end_of_patience({kAsked, kAsked - 1min, true}), end_of_patience({kAsked}));
}

TEST(Patience, KnownDefectALastResortKeepsToTheSecondOfP4Too) {
  const Instant end = end_of_patience({kAsked, kAsked + 700ms, true});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(end, kAsked + 1s), "kAsked");
}

TEST(Patience, EvenThenLeavesTimeForALeaseWithinTheLongestStop) {
  EXPECT_LT(end_of_patience({kAsked, kAsked + 1min, true}) + kLeaseWait, kAsked + kLongestStop);
}

}  // namespace
}  // namespace caravan
