#include "hypervisor/process/address_space.h"

#include <gtest/gtest.h>

#include <array>

namespace caravan {
namespace {

using Grant = AddressSpace::Grant;

// Two pages that share one of the host's two frames.
class AddressSpaceTest : public testing::Test {
 protected:
  static constexpr PageNumber kFirst{0};
  static constexpr PageNumber kSecond{1};
  static constexpr std::byte kMark{42};

  AddressSpaceTest() {
    store->arena().write(shared)[0] = kMark;
    memory.map(kFirst, {shared});
    memory.map(kSecond, {shared});
    store->release(shared);
  }

  const std::unique_ptr<FrameStore> store = FrameStore::create(2).value();
  Reservation reservation{*store};
  const FrameId shared = reservation.allocate().value();
  std::array<PageTable::Entry, 2> entries{};
  AddressSpace memory{*store, PageTable(entries)};
};

TEST_F(AddressSpaceTest, AWriterGetsACopyAndTheLastOneGetsTheFrame) {
  const FrameIdentity as_shared = store->identity(shared);
  EXPECT_EQ(memory.allow_write(kFirst, Access::kWrite, reservation), Grant::kSplit);
  EXPECT_EQ(store->arena().read(memory.at(kFirst).frame)[0], kMark);
  EXPECT_TRUE(store->current(as_shared));

  EXPECT_EQ(memory.allow_write(kSecond, Access::kWrite, reservation), Grant::kInPlace);
  EXPECT_FALSE(store->current(as_shared));
}

TEST_F(AddressSpaceTest, AFullHostChangesNothing) {
  Reservation rival(*store);
  ASSERT_TRUE(rival.grow_to(1));
  EXPECT_EQ(memory.allow_write(kFirst, Access::kWrite, reservation), Grant::kNoFrame);
  EXPECT_EQ(memory.vacate(kFirst, reservation), std::nullopt);
  EXPECT_EQ(memory.at(kFirst).frame, shared);
  EXPECT_FALSE(memory.at(kFirst).writable);
}

TEST_F(AddressSpaceTest, VacatingAPageLeavesItsShareAlone) {
  EXPECT_TRUE(store->arena().absent(memory.vacate(kFirst, reservation).value()));
  EXPECT_FALSE(store->arena().absent(shared));

  EXPECT_TRUE(memory.release_some(1));
  EXPECT_FALSE(memory.release_some(1));
  EXPECT_EQ(store->used(), 0U);
}

}  // namespace
}  // namespace caravan
