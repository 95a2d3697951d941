#include "migration/policy/credit.h"

#include <gtest/gtest.h>

#include <vector>

namespace caravan::policy {
namespace {

constexpr Credit::Path kPath{.pages_per_s = 32'000};  // A credit of 400 pages.

TEST(Credit, StartsAtWhatTheWayBackHolds) {
  const struct {
    const char* what;
    Credit::Path path;
    Duration max_stall;
    double pages;
  } kCases[] = {
      {"a quarter of the stall budget", kPath, 50ms, 400},
      {"a smaller budget", kPath, 10ms, 80},
      {"a long path", {12'000, 0, 30ms}, 50ms, 1050},
      {"one that a stream cannot fill", {120'000, 0, 30ms}, 50ms, 1750},
      {"one that has not been measured", {}, 50ms, 95},
      {"a slow one", {100, 1'000'000}, 50ms, 16},
  };
  for (const auto& [what, path, max_stall, pages] : kCases)
    EXPECT_NEAR(Credit(path, max_stall).pages(), pages, 1) << what;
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
    Credit credit(kPath, 50ms);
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
    EXPECT_EQ(Credit(kPath, 50ms).allowance(guests, debt, checkpoint_pages), allowance) << what;
}

}  // namespace
}  // namespace caravan::policy
