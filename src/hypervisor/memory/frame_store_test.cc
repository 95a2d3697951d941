#include "hypervisor/memory/frame_store.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace caravan {
namespace {

class FrameStoreTest : public testing::Test {
 protected:
  static constexpr uint32_t kCapacity = 8;

  FrameId allocate(Fill fill = Fill::kAnything) {
    return Reservation(*store).allocate(fill).value();
  }

  const std::unique_ptr<FrameStore> store = FrameStore::create(kCapacity).value();
};

TEST_F(FrameStoreTest, ReservationsShareTheCapAndReturnWhatIsLeft) {
  {
    Reservation first(*store);
    Reservation second(*store);
    EXPECT_TRUE(first.grow_to(5));
    EXPECT_FALSE(second.grow_to(5));
    EXPECT_EQ(second.frames(), 3U);
    EXPECT_EQ(Reservation(*store).allocate(), std::nullopt);
    EXPECT_NE(first.allocate(), std::nullopt);
  }
  EXPECT_EQ(store->available(), kCapacity - 1);
  EXPECT_EQ(store->peak(), kCapacity);
}

TEST_F(FrameStoreTest, AReusedFrameHasANewIdentityAndIsWipedOnRequest) {
  const FrameId frame = allocate();
  const FrameIdentity first_life = store->identity(frame);
  std::ranges::fill(store->arena().write(frame), std::byte{1});
  store->release(frame);

  ASSERT_EQ(allocate(Fill::kZeros), frame);
  EXPECT_FALSE(store->current(first_life));
  EXPECT_EQ(std::ranges::count(store->arena().read(frame), std::byte{1}), 0);
}

TEST_F(FrameStoreTest, APinKeepsAFrameFromBeingTakenOverOrFreed) {
  const FrameId frame = allocate();
  Pins pins(*store);
  pins.add(frame);
  EXPECT_FALSE(store->take_over(frame));
  store->release(frame);
  EXPECT_EQ(store->used(), 1U);
  pins.drop(1);
  EXPECT_EQ(store->used(), 0U);
}

TEST_F(FrameStoreTest, APinThatTakesNoLockFollowsAnEntryThatChangesMeanwhile) {
  // By the time of the pin, the frame that was looked up is free, or is another page's.
  for (const bool reused : {false, true}) {
    const FrameId old = allocate();
    const FrameId fresh = allocate();
    FrameId entry = old;
    Pins pins(*store);
    pins.add_mapped([&] {
      if (std::exchange(entry, fresh) == fresh) return fresh;
      store->release(old);
      if (reused) CHECK(allocate() == old);
      return old;
    });
    ASSERT_EQ(pins.size(), 1U);
    EXPECT_EQ(pins[0], fresh);
    EXPECT_FALSE(store->pinned(old));
    EXPECT_EQ(store->used(), reused ? 2U : 1U);

    store->release(fresh);
    if (reused) store->release(old);
    EXPECT_EQ(store->used(), 1U);
    pins.drop(1);
    EXPECT_EQ(store->used(), 0U);
  }
}

TEST_F(FrameStoreTest, ThreadsPinAPageWhileItsFrameIsReplacedAgainAndAgain) {
  constexpr int kReaders = 3;
  constexpr int kTurns = 20'000;
  std::atomic<FrameId> entry = allocate();
  std::vector<std::jthread> readers;
  while (readers.size() < kReaders) {
    readers.emplace_back([&] {
      for (int turn = 0; turn < kTurns; ++turn) {
        Pins pins(*store);
        pins.add_mapped([&] { return entry.load(); });
        const FrameIdentity pinned = store->identity(pins[0]);
        const FramesLocked locked(*store);
        ASSERT_TRUE(store->in_use(pinned.frame) && store->current(pinned));
      }
    });
  }
  Reservation unreserved(*store);
  for (int turn = 0; turn < kTurns; ++turn) {
    const FramesLocked locked(*store);
    store->release(entry.exchange(unreserved.allocate().value()));
  }
  readers.clear();
  EXPECT_EQ(store->used(), 1U);
  EXPECT_EQ(store->free_list().size(), kCapacity - 1);
  EXPECT_TRUE(store->take_over(entry));
}

TEST_F(FrameStoreTest, MemoryGoesBackOnceItHasLainFreeForAWholeAge) {
  const auto blocks_after_aging = [&] {
    store->free_list().age();
    while (store->free_list().trim_some()) {
    }
    struct stat status {};
    ::fstat(store->arena().frames_file().fd(), &status);
    return status.st_blocks;
  };
  const FrameId frame = allocate();
  store->arena().write(frame)[0] = std::byte{1};
  store->release(frame);
  EXPECT_GT(blocks_after_aging(), 0);
  EXPECT_EQ(blocks_after_aging(), 0);
}

std::unique_ptr<FrameStore> successor_of(const FrameStore& store) {
  Fd frames(::dup(store.arena().frames_file().fd()));
  Fd ledger(::dup(store.arena().ledger_file().fd()));
  return FrameStore::adopt(Arena::map(std::move(frames), std::move(ledger)).value()).value();
}

TEST_F(FrameStoreTest, ASuccessorKeepsOnlyTheTemplateFramesThatAreStillMapped) {
  const TemplateIdentity identity{"base", "abc", 2};
  const TemplateSlot slot = store->templates().open(identity).value();
  const FrameId mapped = allocate();
  store->templates().insert({slot, PageNumber{0}}, mapped);
  store->templates().insert({slot, PageNumber{1}}, allocate());

  const auto successor = successor_of(*store);
  successor->recover(mapped, /*audited=*/true);
  successor->finish_recovery();
  EXPECT_EQ(successor->used(), 1U);
  EXPECT_TRUE(std::ranges::equal(successor->templates().find(identity)->frames.slots(),
                                 std::vector({mapped, kZeroFrame})));
  EXPECT_EQ(successor->templates().find({"base", "other", 2}), nullptr);
}

TEST_F(FrameStoreTest, OfSeveralClaimsToAPageASuccessorAcceptsTheAuditedOne) {
  const TemplateSlot slot = store->templates().open({"base", "abc", 1}).value();
  const FrameId unaudited = allocate();
  const FrameId audited = allocate();
  const FrameId unmapped = allocate();
  for (const FrameId frame : {unaudited, audited, unmapped})
    store->templates().claim({slot, PageNumber{0}}, frame);
  EXPECT_FALSE(store->templates().origin(audited));
  EXPECT_NE(store->templates().open({"other", "def", 1}), slot);

  const auto successor = successor_of(*store);
  successor->recover(unaudited, /*audited=*/false);
  successor->recover(audited, /*audited=*/true);
  successor->finish_recovery();
  successor->release(unaudited);
  const TemplateIndex::Entry& entry = successor->templates().entries().at(slot);
  EXPECT_EQ(entry.frames[PageNumber{0}], audited);
  EXPECT_EQ(entry.claims, 0U);
}

}  // namespace
}  // namespace caravan
