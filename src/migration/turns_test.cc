#include "migration/turns.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

namespace caravan {
namespace {

constexpr GuestIndex kA{0};
constexpr GuestIndex kB{1};
constexpr GuestIndex kC{2};
constexpr Instant kNow{1h};

TEST(Turns, LetsOneGuestGoInEach) {
  Turns turns;
  EXPECT_TRUE(turns.take(kA, kNow));
  EXPECT_FALSE(turns.take(kB, kNow + Turns::kLength - 1ns));
  EXPECT_TRUE(turns.take(kB, kNow + Turns::kLength));
}

TEST(Turns, AGuestWhoseProcessIsNotReadyHoldsNobodyElseUp) {
  Turns turns;
  turns.set_unready({kA, kB});
  EXPECT_FALSE(turns.take(kA, kNow));
  EXPECT_TRUE(turns.take(kC, kNow));
}

// Whether it is ready for kA, which is at home, beside so many others that are not ready.
bool takes_another(unsigned processors, uint32_t others, bool had_turns = true) {
  std::vector<Turns::Arrival> arrivals = {{.guest = kA, .ready = true},
                                          {.guest = kB, .ready = true, .had_turn = true}};
  for (uint32_t i = 0; i < others; ++i)
    arrivals.push_back({.guest = GuestIndex{raw(kC) + i}, .had_turn = had_turns});
  const std::set<GuestIndex> unready = Turns::unready_among(arrivals, processors);
  EXPECT_FALSE(unready.contains(kB));
  EXPECT_EQ(unready.size() - unready.count(kA), others);
  return !unready.contains(kA);
}

TEST(Turns, AsManyWarmUpAsTheDestinationHasProcessorsFor) {
  const std::map<unsigned, uint32_t> most_by_processors = {{1, 3}, {15, 3}, {16, 4}, {32, 8}};
  for (const auto& [processors, most] : most_by_processors) {
    EXPECT_TRUE(takes_another(processors, most - 1)) << processors;
    EXPECT_FALSE(takes_another(processors, most)) << processors;
  }
}

TEST(Turns, ThoseWhoHadNoTurnMakeNoCrowd) {
  EXPECT_TRUE(takes_another(1, 20, /*had_turns=*/false));
}

}  // namespace
}  // namespace caravan
