#include "hypervisor/memory/free_list.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace caravan
