#include "migration/loan/waits.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

constexpr Instant kStart{1h};

// That of a guest that has died is never closed, so the source has only its start to go by.
TEST(Waits, OneThatIsStillOpenCountsFromWhenTheAgentStoodStill) {
  Waits waits(1, kStart);
  const Instant lease_end = kStart + 400ms;
  const Instant thaw = kStart + 1s;
  waits.look(thaw, lease_end);
  waits.end_unanswered();

  wire::Waits::Guest news;
  ASSERT_TRUE(waits.tell(news, thaw));
  EXPECT_EQ(news.waiting_for_us(), 1s / 1us);
}

TEST(Waits, ButNotOneThatBeganAfterwards) {
  Waits waits(1, kStart);
  waits.look(kStart + 1s, std::nullopt);
  waits.look(kStart + 1001ms, kStart + 1001ms);
  waits.end_unanswered();

  wire::Waits::Guest news;
  ASSERT_TRUE(waits.tell(news, kStart + 1101ms));
  EXPECT_EQ(news.waiting_for_us(), 100ms / 1us);
}

}  // namespace
}  // namespace caravan
