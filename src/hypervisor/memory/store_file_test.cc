// A new store empties only a file that an earlier one has left.

#include <gtest/gtest.h>

#include <fstream>

#include <absl/cleanup/cleanup.h>
#include <sys/mount.h>
#include "base/testing.h"
#include "base/units.h"
#include "hypervisor/memory/frame_store.h"

namespace caravan {
namespace {

class StoreFile : public testing::Test {
 protected:
  static constexpr uint32_t kFrames = 100;

  // As release 0.1.0 leaves it, with no mark.
  static std::string store_of(size_t cap_bytes) {
    return std::string(kPageBytes, '\0') + std::string(cap_bytes, 'x');
  }
  Status open_over(const std::string& bytes) {
    must(replace_file(path_, bytes, 0600));
    return FrameStore::create(kFrames, path_).status();
  }
  std::string contents() { return must(read_file(path_, 4 * kMiB)); }

  const ScratchFolder folder_;
  const std::filesystem::path path_ = folder_.path() / "frames";
};

TEST_F(StoreFile, AnyOtherFileIsLeftWhole) {
  for (const std::string& other :
       {std::string("a note"), store_of(kMiB - kPageBytes), std::string(kMiB + kPageBytes, 'x'),
        std::string((kFrames + 1) * kPageBytes, 'x'), store_of(kMiB), store_of(kPageBytes),
        store_of(size_t{kFrames} * kPageBytes)}) {
    EXPECT_THAT(open_over(other), FailsWith(Code::kInvalidArgument, "left as it is"));
    EXPECT_TRUE(contents() == other);
  }
}

TEST_F(StoreFile, AnEarlierOneIsUsedAgainThoughTheCapHasChanged) {
  for (const size_t cap_bytes :
       {size_t{0}, size_t{kPageBytes}, size_t{kFrames} * kPageBytes, size_t{2} * kMiB}) {
    std::filesystem::remove(path_);
    if (const auto frames = static_cast<uint32_t>(cap_bytes / kPageBytes); frames > 0)
      must(FrameStore::create(frames, path_).status());  // An empty one needs no mark.
    std::ofstream(path_) << (cap_bytes > 0 ? store_of(cap_bytes) : "");
    must(FrameStore::create(kFrames, path_).status());
    EXPECT_TRUE(contents() == std::string((kFrames + 1) * kPageBytes, '\0'));
  }
}

TEST_F(StoreFile, TheStickyBitMarksOneWhereThereAreNoExtendedAttributes) {
  must(replace_file(path_, store_of(kMiB), 01600));
  must(FrameStore::create(kFrames, path_).status());
}

TEST_F(StoreFile, FreeFramesThatHaveTheirSpaceCanBeHadFromAFullDisk) {
  constexpr uint32_t kBlock = FreeList::kBlockFrames;
  const char* const disk = folder_.path().c_str();
  if (::mount("none", disk, "tmpfs", 0, "size=4m") != 0) GTEST_SKIP() << "it needs root";
  const absl::Cleanup unmount = [&] { ::umount2(disk, MNT_DETACH); };
  const auto store = must(FrameStore::create(4 * kBlock - 1, path_));
  FreeList& list = store->free_list();
  for (uint32_t frame = 1; frame < 2 * kBlock; ++frame) ASSERT_TRUE(list.take());
  // The first block goes back to the disk, where another file takes its place.
  for (uint32_t frame = 1; frame < kBlock; ++frame) list.put(FrameId{frame});
  list.age();
  list.age();
  while (list.trim_some()) continue;
  std::ofstream(folder_.path() / "ballast") << std::string(2 * kMiB, 'x');
  for (uint32_t frame = kBlock; frame < 2 * kBlock; ++frame) list.put(FrameId{frame});

  FreeList::Extent own;
  for (uint32_t i = 0; i < kBlock; ++i) ASSERT_TRUE(list.take(i % 2 == 0 ? nullptr : &own)) << i;
  EXPECT_FALSE(list.take());
}

}  // namespace
}  // namespace caravan
