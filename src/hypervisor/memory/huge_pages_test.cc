#include "hypervisor/memory/huge_pages.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <functional>

namespace caravan {
namespace {

constexpr uint32_t kBlock = FreeList::kBlockFrames;

// A store whose first four blocks are absent frames.
class HugePagesTest : public testing::Test, Environment {
 protected:
  HugePagesTest() {
    Reservation unreserved(*store_);
    while (frames_.size() < 4 * kBlock - 1)
      store_->arena().set_absent(*frames_.add_new(unreserved), true);
  }

  void follow_and_prepare() {
    huge_pages_.before_filling(std::array{FrameId{1}});
    ASSERT_TRUE(huge_pages_.has_work());
    while (huge_pages_.has_work()) huge_pages_.prepare_some();
  }

  void give_back_what_is_free() {
    store_->free_list().age();
    store_->free_list().age();
    while (store_->free_list().trim_some()) {
    }
  }

  uint64_t real_frames() const {
    struct stat status {};
    CHECK(::fstat(store_->arena().frames_file().fd(), &status) == 0);
    return status.st_blocks * 512 / kPageBytes;
  }

  std::unique_ptr<FrameStore> store_ = FrameStore::create(16 * kBlock).value();
  Pins frames_{*store_};
  HugePages huge_pages_{*store_, *this};
  std::function<void()> meanwhile_ = [] {};

 private:
  Instant now() const override { return {}; }
  void yield() override {}
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void preemptible(absl::FunctionRef<void()> work) override {
    meanwhile_();
    work();
  }
};

TEST_F(HugePagesTest, OnlyFramesInUseGetMemoryAndTheirBytesStay) {
  const FrameId half_filled{kBlock + 7};
  store_->arena().write(half_filled)[0] = std::byte{42};
  follow_and_prepare();

  EXPECT_EQ(store_->arena().read(half_filled)[0], std::byte{42});
  EXPECT_GT(real_frames(), 1U);
  EXPECT_LE(real_frames(), store_->used());
}

// The kernel would fill the holes of such a range in its own time.
TEST_F(HugePagesTest, NoPartOfTheArenaStaysAdvised) {
  follow_and_prepare();
  std::ifstream mappings("/proc/self/smaps");
  int seen = 0;
  bool of_frames = false;
  for (std::string line; std::getline(mappings, line);) {
    of_frames |= line.find("caravan-frames") != std::string::npos;
    if (!line.starts_with("VmFlags:") || !std::exchange(of_frames, false)) continue;
    EXPECT_EQ(line.find(" hg"), std::string::npos) << line;
    ++seen;
  }
  EXPECT_GT(seen, 0);
}

TEST_F(HugePagesTest, FramesThatAreFreedMeanwhileAreStillGivenBack) {
  meanwhile_ = [&] {
    frames_.drop(frames_.size());
    give_back_what_is_free();
  };
  follow_and_prepare();
  ASSERT_GT(real_frames(), 0U);

  give_back_what_is_free();
  EXPECT_EQ(real_frames(), 0U);
}

TEST_F(HugePagesTest, ABlockThatNobodyForesawGetsItsHugePageOnlyIfMuchOfItIsFilled) {
  const auto second_block = frames_.frames().subspan(kBlock - 1, kBlock);
  huge_pages_.before_filling(second_block.first(4));
  EXPECT_EQ(real_frames(), 0U);
  for (const FrameId frame : second_block.first(4)) store_->arena().set_absent(frame, false);
  huge_pages_.before_filling(second_block.last(64));
  EXPECT_GT(real_frames(), 0U);
  EXPECT_LE(real_frames(), kBlock);
}

TEST_F(HugePagesTest, ARunOfBlocksPassesOverOneThatHasAFreeFrame) {
  frames_.drop(1);
  follow_and_prepare();
  EXPECT_GT(real_frames(), 0U);
  EXPECT_LE(real_frames(), 2 * kBlock);
  EXPECT_FALSE(huge_pages_.before_filling(frames_.frames().last(64)));
}

TEST_F(HugePagesTest, PartOfAHugePageCanBeGivenBack) {
  follow_and_prepare();
  frames_.drop(2 * kBlock + kBlock / 2);
  give_back_what_is_free();
  EXPECT_LE(real_frames(), kBlock / 2);
}

TEST_F(HugePagesTest, PartOfAHugePageThatCannotBeSplitIsGivenBackLater) {
  follow_and_prepare();
  {
    // A pipe's hold on one of its frames keeps the kernel from splitting it.
    std::array<int, 2> ends{};
    ASSERT_EQ(::pipe(ends.data()), 0);
    const Fd reader(ends[0]);
    const Fd writer(ends[1]);
    const iovec held{store_->arena().write(FrameId{kBlock}).data(), kPageBytes};
    ASSERT_EQ(::vmsplice(writer.get(), &held, 1, 0), kPageBytes);
    frames_.drop(2 * kBlock + kBlock / 2);
    give_back_what_is_free();
  }
  give_back_what_is_free();
  EXPECT_LE(real_frames(), kBlock / 2);
}

}  // namespace
}  // namespace caravan
