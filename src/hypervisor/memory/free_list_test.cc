#include "hypervisor/memory/free_list.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <set>
#include <thread>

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

class TrimmedFreeList : public testing::Test {
 protected:
  static constexpr uint32_t kBlock = FreeList::kBlockFrames;

  // Every frame has been written, and the second block is surplus.
  void SetUp() override {
    while (list.size() > 0) store->arena().write(list.take().value().id)[0] = std::byte{1};
    put_block(1);
    list.age();
    list.age();
  }
  void put_block(uint32_t block) {
    for (uint32_t frame = 0; frame < kBlock; ++frame) list.put(FrameId{block * kBlock + frame});
  }

  const std::unique_ptr<FrameStore> store = FrameStore::create(3 * kBlock - 1).value();
  FreeList& list = store->free_list();
};

TEST_F(TrimmedFreeList, ATakerPassesOverTheBlockThatIsBeingGivenBack) {
  std::optional<FreeList::Frame> taken;
  list.trim_some([&](absl::FunctionRef<void()> punch) {
    EXPECT_EQ(list.size(), kBlock);
    EXPECT_TRUE(list.contains(FrameId{kBlock}));
    put_block(2);
    FreeList::Extent own;
    taken = list.take(&own);
    punch();
  });
  EXPECT_EQ(raw(taken.value().id), 2 * kBlock);
  EXPECT_EQ(list.size(), 2 * kBlock - 1);
}

TEST_F(TrimmedFreeList, TheLastFramesAreHadOnlyAfterTheirPunchAndKeepWhatIsThenWritten) {
  std::optional<FreeList::Frame> taken;
  list.trim_some([&](absl::FunctionRef<void()> punch) {
    const std::jthread taker([&] {
      taken = list.take();
      store->arena().write(taken.value().id)[1] = std::byte{2};
    });
    punch();
  });
  const PageView bytes = store->arena().read(taken.value().id);
  EXPECT_EQ(bytes[0], std::byte{0});
  EXPECT_EQ(bytes[1], std::byte{2});
  EXPECT_FALSE(list.contains(taken.value().id));
  EXPECT_EQ(list.size(), kBlock - 1);
}

TEST_F(TrimmedFreeList, FramesThatAreGivenMemoryMeanwhileStayWarm) {
  list.trim_some([&](absl::FunctionRef<void()> punch) {
    punch();
    list.assume_warm(kBlock, 2 * kBlock);
  });
  EXPECT_FALSE(list.take().value().zeroed);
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
