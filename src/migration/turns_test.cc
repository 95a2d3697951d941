#include "migration/turns.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

constexpr GuestIndex kA{0};
constexpr GuestIndex kB{1};
constexpr GuestIndex kC{2};
constexpr Instant kNow{1h};

bool nobody(GuestIndex) { return false; }

TEST(Turns, LetsOneGuestGoInEach) {
  Turns turns;
  EXPECT_TRUE(turns.take(kA, kNow, nobody));
  EXPECT_FALSE(turns.take(kB, kNow + Turns::kLength - 1ns, nobody));
  EXPECT_TRUE(turns.take(kB, kNow + Turns::kLength, nobody));
}

TEST(Turns, AGuestWhoseProcessIsNotReadyHoldsNobodyElseUp) {
  Turns turns;
  turns.set_unready({kA, kB});
  EXPECT_FALSE(turns.take(kA, kNow, nobody));
  EXPECT_TRUE(turns.take(kC, kNow, nobody));
}

TEST(Turns, WaitForADestinationThatIsBusyWithThoseWhoHaveLeft) {
  const auto has_left = [](GuestIndex guest) { return guest != kC; };
  Turns turns;
  turns.set_unready({kA, kB, GuestIndex{3}});
  EXPECT_FALSE(turns.take(kC, kNow, has_left));
  turns.set_unready({kA, kB});
  EXPECT_TRUE(turns.take(kC, kNow, has_left));
}

}  // namespace
}  // namespace caravan
