#include "hypervisor/qemu/abi/mappings.h"

#include <gtest/gtest.h>

#include <array>

namespace caravan::qemu {
namespace {

using Triples = std::vector<std::array<uint32_t, 3>>;

// Of pages and their frames, in an arena of 100.
Triples mappings_of(const std::vector<std::pair<uint32_t, uint32_t>>& shared) {
  std::vector<Run> runs;
  for (const auto& [page, frame] : shared) extend(runs, page, frame);
  Triples found;
  for (const Run& run : mappings_for(runs, 100)) found.push_back({run.page, run.count, run.frame});
  return found;
}

TEST(Mappings, OnePassesOverZerosAndPrivatePages) {
  EXPECT_EQ(mappings_of({{0, 10}, {1, 11}, {2, 0}, {5, 15}, {6, 16}}), (Triples{{0, 7, 10}}));
}

TEST(Mappings, EachReachesTheNextOrElseTheEndOfTheArena) {
  EXPECT_EQ(mappings_of({{0, 10}, {5, 98}, {9, 20}}),
            (Triples{{0, 5, 10}, {5, 2, 98}, {9, 1, 20}}));
  EXPECT_EQ(mappings_of({{0, 99}, {1, 1}}), (Triples{{0, 1, 99}, {1, 1, 1}}));
}

TEST(Mappings, TooManyAreRefusedWithTheCure) {
  EXPECT_TRUE(check_mappings(most_mappings()).ok());
  EXPECT_NE(check_mappings(most_mappings() + 1UL).message().find("vm.max_map_count"),
            std::string::npos);
}

}  // namespace
}  // namespace caravan::qemu
