#include "hypervisor/memory/free_list.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <set>

#include "hypervisor/memory/frame_store.h"

namespace caravan {
namespace {

TEST(FreeList, GapsBetweenFramesInUseGoOutOnlyAfterWholeBlocks) {
  constexpr uint32_t kBlock = FreeList::kBlockFrames;
  const auto store = FrameStore::create(3 * kBlock - 1).value();
  FreeList& list = store->free_list();
  const auto take = [&] { return raw(list.take().value().id); };
  for (uint32_t i = 1; i < 2 * kBlock; ++i) take();
  // Every other frame of the first block, and all of the second.
  for (uint32_t frame = 1; frame < 2 * kBlock; frame += frame < kBlock - 1 ? 2 : 1)
    list.put(FrameId{frame});
  list.age();
  list.age();
  while (list.trim_some()) continue;

  for (uint32_t frame = kBlock; frame < 3 * kBlock; ++frame) ASSERT_EQ(take(), frame);
  std::set<uint32_t> gaps;
  while (list.size() > 0) gaps.insert(take());
  EXPECT_EQ(gaps.size(), kBlock / 2);
}

TEST(FreeList, TakersWhoAlternateKeepToBlocksOfTheirOwnAndCanStillHaveEveryFrame) {
  constexpr uint32_t kBlock = FreeList::kBlockFrames;
  const auto store = FrameStore::create(9 * kBlock + 7).value();
  FreeList& list = store->free_list();
  std::array<FreeList::Extent, 3> extents;
  std::map<uint32_t, std::set<size_t>> takers;  // By block.
  std::set<FrameId> taken;
  for (size_t i = 0; list.size() > 0; ++i) {
    const FrameId frame = list.take(&extents[i % 3]).value().id;
    ASSERT_TRUE(taken.insert(frame).second);
    if (i < 8 * kBlock) takers[raw(frame) / kBlock].insert(i % 3);
  }
  EXPECT_EQ(taken.size(), store->capacity());
  for (const auto& [block, of_block] : takers) EXPECT_EQ(of_block.size(), 1) << block;
}

}  // namespace
}  // namespace caravan
