#include "migration/delivery.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

// Its own copy would take 10 s, of which the template is 8.
constexpr Need kFits{.frames = 1000, .spared = 800, .room = 5000, .pages_per_s = 100};
constexpr Need kFitsOnlyAfterwards{.frames = 1000, .spared = 800, .room = 300, .pages_per_s = 100};
constexpr Need kNeverFits{.frames = 1000, .spared = 800, .room = 199, .pages_per_s = 100};

TEST(Delivery, IsAwaitedIfThatPaysOrIsTheOnlyWayToFit) {
  const struct {
    Need need;
    Delivery delivery;
    bool waits;
  } cases[] = {
      {kFits, {.time_left = 10s}, true},
      {kFits, {.time_left = 15s}, false},
      {kFits, {.time_left = 1s, .stuck_for = 3s}, false},
      {kFitsOnlyAfterwards, {.time_left = 1min, .stuck_for = 3s}, true},
      {kFitsOnlyAfterwards, {.time_left = 2min}, false},
      {kFitsOnlyAfterwards, {.time_left = 1s, .stuck_for = 10s}, false},
      {kNeverFits, {.time_left = 1s}, false},
      {{.frames = 1000, .room = 1000, .pages_per_s = 100}, {}, false},
  };
  for (const auto& row : cases)
    EXPECT_EQ(is_worth_waiting_for(row.delivery, row.need), row.waits) << "row " << &row - cases;
}

}  // namespace
}  // namespace caravan
