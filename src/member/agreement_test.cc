#include "member/agreement.h"

#include <gtest/gtest.h>

namespace caravan::member {
namespace {

using enum Agreement;

constexpr Testimony kSound{1};
constexpr Testimony kDamaged{2};
constexpr Testimony kCopyOfSound{.hash = 1, .copied = true};
constexpr Testimony kCopyOfDamaged{.hash = 2, .copied = true};

Agreement after(Agreement before, std::vector<Testimony> heard) {
  return Comparison{3, std::move(heard)}.verdict(before);
}

TEST(Agreement, SilenceChangesNoVerdict) {
  for (const Agreement before : {kUnknown, kConfirmed, kDisputed})
    EXPECT_EQ(after(before, {kDamaged}), before);
}

TEST(Agreement, AThirdMemberDecides) {
  EXPECT_EQ(after(kConfirmed, {kSound, kDamaged}), kDisputed);
  EXPECT_EQ(after(kDisputed, {kSound, kDamaged, kSound}), kConfirmed);
  EXPECT_EQ(after(kDisputed, {kSound, kSound}), kConfirmed);
  EXPECT_EQ(after(kDisputed, {kDamaged, kSound, kSound}), kOutvoted);
}

TEST(Agreement, ACopyDecidesNothing) {
  EXPECT_EQ(after(kConfirmed, {kSound, kDamaged, kCopyOfDamaged}), kDisputed);
  EXPECT_EQ(after(kConfirmed, {kDamaged, kSound, kCopyOfDamaged}), kDisputed);
  EXPECT_EQ(after(kDisputed, {kDamaged, kCopyOfDamaged}), kDisputed);
  EXPECT_EQ(after(kUnknown, {kCopyOfDamaged, {.hash = 2, .disputed = true}}), kDisputed);
}

TEST(Agreement, CopiesServeWhileNobodyDiffers) {
  EXPECT_EQ(after(kUnknown, {kCopyOfSound, kSound}), kConfirmed);
  EXPECT_EQ(after(kDisputed, {kCopyOfSound, kCopyOfSound, kCopyOfSound}), kConfirmed);
}

}  // namespace
}  // namespace caravan::member
