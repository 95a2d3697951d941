#include "registry/recovery/strays.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

constexpr Card kOurs{Card::kUsed, 1};
constexpr Card kStray{Card::kBlank, 2};
constexpr Card kRestoredStray{Card::kUsed, 3};
constexpr Card kDead;
constexpr std::nullopt_t kSilent = std::nullopt;

TEST(Strays, TheOnlyClusterInUseIsChosen) {
  EXPECT_EQ(choose_cluster({kStray, kOurs, kOurs}, false), 1);
  EXPECT_EQ(choose_cluster({kDead, kDead, kOurs}, false), 2);
  EXPECT_EQ(choose_cluster({kSilent, kOurs}, true), 1);
  EXPECT_FALSE(choose_cluster({kSilent, kOurs}, false));
  EXPECT_FALSE(choose_cluster({kRestoredStray, kOurs}, true));
  EXPECT_FALSE(choose_cluster({kRestoredStray, Card{Card::kLarge}, kDead}, true));
}

TEST(Strays, ABlankClusterIsChosenOnlyIfEveryUrlLeadsToIt) {
  EXPECT_EQ(choose_cluster({kStray, kStray}, false), 0);
  EXPECT_FALSE(choose_cluster({kStray, kDead}, true));
  EXPECT_FALSE(choose_cluster({kStray, kSilent}, true));
  EXPECT_FALSE(choose_cluster({kDead, kDead}, true));
}

}  // namespace
}  // namespace caravan
