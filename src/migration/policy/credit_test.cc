#include "migration/policy/credit.h"

#include <gtest/gtest.h>

#include <vector>

namespace caravan::policy {
namespace {

// By default it is 400 pages.
Credit credit_for(double pages_per_s = 32'000, Duration round_trip = 0ms,
                  Duration max_stall = 50ms) {
  Credit credit(max_stall);
  credit.set_path(pages_per_s, round_trip);
  return credit;
}

TEST(Credit, FollowsWhatTheWayBackHolds) {
  EXPECT_NEAR(credit_for().pages(), 400, 1) << "a quarter of the stall budget";
  EXPECT_NEAR(credit_for(32'000, 0ms, 10ms).pages(), 80, 1) << "a smaller budget";
  EXPECT_NEAR(credit_for(12'000, 30ms).pages(), 1050, 1) << "a long path";
  Credit credit = credit_for();
  credit.set_path(100, 0ms);
  EXPECT_EQ(credit.pages(), 16) << "one that has become slow";
}

TEST(Credit, ShrinksOnlyForAStandingLineAndGrowsOnlyWhenItIsNeeded) {
  const struct {
    const char* what;
    std::vector<Duration> waits;  // In turn, a millisecond apart, for a second.
    bool guests_slowed;
    double least;
    double most;
  } kCases[] = {
      {"no line, and no need", {1ms}, false, 400, 400},
      {"no line, and guests are slowed", {1ms}, true, 4000, 1e9},
      {"a standing line", {11ms}, true, 40, 40},
      {"a line that clears", {0ms, 30ms, 20ms, 11ms}, false, 400, 400},
  };
  for (const auto& [what, waits, guests_slowed, least, most] : kCases) {
    Credit credit = credit_for();
    for (size_t i = 0; i < 1000; ++i)
      credit.adapt({waits[i % waits.size()], 1ms, guests_slowed}, Instant(1s + i * 1ms));
    EXPECT_GE(credit.pages(), least - 0.01) << what;
    EXPECT_LE(credit.pages(), most + 0.01) << what;
  }
}

TEST(Credit, GivesALoneWriterMuchAndManyWritersEqualShares) {
  const struct {
    const char* what;
    size_t guests;
    uint64_t debt;
    uint32_t checkpoint_pages;
    uint64_t allowance;
  } kCases[] = {
      {"nobody owes", 40, 0, 4096, 200},  {"half is owed", 40, 200, 4096, 100},
      {"all is owed", 40, 400, 4096, 10}, {"more than all", 1000, 900, 4096, 1},
      {"one guest", 1, 400, 4096, 400},   {"small checkpoints", 1, 0, 64, 32},
  };
  for (const auto& [what, guests, debt, checkpoint_pages, allowance] : kCases)
    EXPECT_EQ(credit_for().allowance(guests, debt, checkpoint_pages), allowance) << what;
}

}  // namespace
}  // namespace caravan::policy
