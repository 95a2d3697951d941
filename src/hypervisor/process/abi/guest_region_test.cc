#include "hypervisor/process/abi/guest_region.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <unistd.h>
#include "hypervisor/memory/arena.h"

#include <thread>
#include <vector>

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<uint32_t> harvest(const GuestRegion& region) {
  std::vector<uint32_t> pages;
  region.dirty_log().harvest([&](PageNumber page) { pages.push_back(raw(page)); });
  return pages;
}

TEST(GuestRegion, ASecondMappingSeesTheSameGuest) {
  const GuestRegion first = GuestRegion::create(100, "zipf=0").value();
  const Mapping last{FrameId{Arena::kMaxFrames - 1}, true};
  first.page_table().set(PageNumber{99}, last);

  const GuestRegion second = GuestRegion::map(Fd(::dup(first.fd()))).value();
  EXPECT_EQ(second.boot(), "zipf=0");
  EXPECT_EQ(second.page_table().get(PageNumber{98}).frame, kZeroFrame);
  EXPECT_EQ(second.page_table().get(PageNumber{99}).frame, last.frame);
  EXPECT_TRUE(second.page_table().get(PageNumber{99}).writable);
}

TEST(GuestRegion, OneThatAnEarlierReleaseMadeHasNoQueue) {
  constexpr off_t kBytesInTheFirstRelease = 70'080;
  const GuestRegion region = GuestRegion::create(100, "").value();
  EXPECT_NE(region.queue(), nullptr);
  ASSERT_EQ(::ftruncate(region.fd(), kBytesInTheFirstRelease), 0);
  EXPECT_EQ(GuestRegion::map(Fd(::dup(region.fd()))).value().queue(), nullptr);
}

TEST(GuestRegion, RefusesAnotherLayout) {
  const GuestRegion region = GuestRegion::create(100, "").value();
  ++region.control().layout_version;
  EXPECT_FALSE(GuestRegion::map(Fd(::dup(region.fd()))).ok());
}

TEST(DirtyLog, AHarvestClearsWhatItFindsInRisingOrder) {
  const GuestRegion region = GuestRegion::create(10'000, "").value();
  for (const uint32_t page : {9'999, 0, 4096, 63})
    EXPECT_TRUE(region.dirty_log().mark(PageNumber{page}));
  EXPECT_FALSE(region.dirty_log().mark(PageNumber{63}));
  EXPECT_THAT(harvest(region), ElementsAre(0, 63, 4096, 9'999));
  EXPECT_THAT(harvest(region), IsEmpty());
}

TEST(DirtyLog, NoMarkIsLostToAHarvestThatRacesIt) {
  constexpr uint32_t kPages = 1 << 20;
  const GuestRegion region = GuestRegion::create(kPages, "").value();
  std::atomic<bool> done = false;
  const std::jthread guest([&] {
    for (uint32_t page = 0; page < kPages; ++page) region.dirty_log().mark(PageNumber{page});
    done = true;
  });
  size_t found = 0;
  while (!done) found += harvest(region).size();
  EXPECT_EQ(found + harvest(region).size(), kPages);
}

}  // namespace
}  // namespace caravan
