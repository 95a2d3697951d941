#include "migration/policy/order.h"

#include <gtest/gtest.h>

#include "migration/policy/testing.h"

namespace caravan::policy {
namespace {

constexpr uint32_t kTemplate = 0;
constexpr uint32_t kParent = 1;
constexpr uint32_t kGrandparent = 2;

Sharing sharing(std::initializer_list<Sharing::Guest> group) {
  return {.guests = group, .pools = {{.is_template = true}, {}, {}}};
}

TEST(Order, PriorityComesBeforeAnyCost) {
  EXPECT_EQ(order_of_turns(sharing({{0, 1}, {-1, 0}, {5, 1'000'000}})), guests({2, 0, 1}));
}

TEST(Order, SharedFramesCountAsPartedAmongThoseWhoNeedThem) {
  const Sharing::Guest sharer{0, 10, {{kTemplate, 90}}};
  EXPECT_EQ(order_of_turns(sharing({{0, 50}, sharer, sharer, sharer})), guests({1, 2, 3, 0}));
  EXPECT_EQ(order_of_turns(sharing({sharer, sharer, {0, 50}})), guests({2, 0, 1}));
}

TEST(Order, WhatAHigherPriorityHasBroughtIsFree) {
  EXPECT_EQ(
      order_of_turns(sharing({{0, 50}, {0, 10, {{kTemplate, 900}}}, {1, 10, {{kTemplate, 900}}}})),
      guests({2, 1, 0}));
}

TEST(Order, AFamilyGoesTogetherUnlessThatHoldsUpAHigherPriority) {
  Sharing group = sharing({{0, 1, {{kParent, 10}}}, {0, 50}, {0, 70, {{kParent, 10}}}});
  EXPECT_EQ(order_of_turns(group), guests({0, 2, 1}));
  group.guests.back().priority = -1;
  EXPECT_EQ(order_of_turns(group), guests({0, 1, 2}));
}

TEST(Order, AGuestThatSplitsFramesFastDoesNotWait) {
  EXPECT_EQ(order_of_turns(sharing({{0, 50}, {0, 55, {}, 0.1}})), guests({1, 0}));
}

TEST(Order, ForksOfForksAreOneFamilyAndATemplateMakesNone) {
  const Sharing group = sharing({{0, 1, {{kTemplate, 9}}},
                                 {0, 1, {{kGrandparent, 9}}},
                                 {0, 1, {{kTemplate, 9}, {kParent, 9}}},
                                 {0, 1, {{kParent, 9}, {kGrandparent, 9}}}});
  EXPECT_EQ(families(group), guests({0, 1, 1, 1}));
}

}  // namespace
}  // namespace caravan::policy
