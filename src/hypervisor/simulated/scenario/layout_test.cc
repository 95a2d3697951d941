#include "hypervisor/simulated/scenario/layout.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace caravan {
namespace {

std::set<uint32_t> private_pages(const WorkloadSpec& spec, uint32_t pages) {
  const Layout layout(spec, pages);
  std::set<uint32_t> found;
  for (uint32_t i = 0; i < layout.private_pages(); ++i) found.insert(raw(layout.private_page(i)));
  return found;
}

size_t in_common(const std::set<uint32_t>& a, const std::set<uint32_t>& b) {
  return std::ranges::count_if(a, [&](uint32_t page) { return b.contains(page); });
}

TEST(Layout, EveryWorkloadPageIsPrivateOrSharedAndNeverBoth) {
  for (const uint32_t pages : {17, 18, 19, 48, 49, 1000, 4112}) {
    for (const double fraction : {0.0, 0.4, 1.0}) {
      const WorkloadSpec spec{.private_fraction = fraction};
      const Layout layout(spec, pages);
      std::set<uint32_t> seen = private_pages(spec, pages);
      for (uint32_t i = 0; i < layout.shared_pages(); ++i) seen.insert(raw(layout.shared_page(i)));
      EXPECT_EQ(seen.size(), pages - kClientPages);
      EXPECT_EQ(*seen.begin(), kClientPages);
      EXPECT_EQ(*seen.rbegin(), pages - 1);
    }
  }
}

TEST(Layout, CountsAreSharesOfAllPagesAsFarAsTheyFit) {
  const Layout layout({.merged_fraction = 0.1}, 10'000);
  EXPECT_EQ(layout.private_pages(), 4000);
  EXPECT_EQ(layout.merged_pages(), 1000);
  EXPECT_EQ(layout.splittable_pages(), 2500);
  EXPECT_EQ(Layout({.private_fraction = 0.9}, 10'000).splittable_pages(), 984);
}

TEST(Layout, GuestsOfASetOverlapAsAskedAndOtherSetsByChance) {
  const std::set<uint32_t> first = private_pages({.name = "a-0", .set = "a"}, 100'000);
  const auto overlap = [&](const WorkloadSpec& spec) {
    return in_common(first, private_pages(spec, 100'000));
  };
  // The 4,000 pages that each picks for itself, out of 64,000, meet 250 times by chance.
  EXPECT_NEAR(overlap({.name = "a-1", .set = "a"}), 36'250, 100);
  EXPECT_NEAR(overlap({.name = "b-0", .set = "b"}), 16'000, 400);
  EXPECT_NEAR(overlap({.seed = 2, .name = "a-0", .set = "a"}), 16'000, 400);
}

TEST(Layout, EachPoolFrameServesEightSharedPages) {
  std::map<uint32_t, int> users;
  WorkloadSpec spec{.merged_fraction = 0.1};
  for (uint32_t index = 0; index < 4; ++index) {
    spec.name = fmt::format("a-{}", index);
    const MergedPages merged = merged_pages(spec, 1000, index, 4);
    const std::set<uint32_t> pages(merged.pages.begin(), merged.pages.end());
    EXPECT_EQ(pages.size(), 100);
    EXPECT_EQ(in_common(pages, private_pages(spec, 1000)), 0);
    for (const uint32_t frame : merged.frames) ++users[frame];
  }
  EXPECT_EQ(merged_pool(spec, 1000, 4).frames, 50);
  for (uint32_t frame = 0; frame < 50; ++frame) EXPECT_EQ(users[frame], 8);
}

}  // namespace
}  // namespace caravan
