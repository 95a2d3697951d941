#include "migration/transfer/layout.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/testing.h"

namespace caravan {
namespace {

class ShareLayoutTest : public testing::Test {
 protected:
  static constexpr uint32_t kShares = 4096;

  // Places a scattered 60% of a template, beside what is there. Gives the breaks in all of that.
  uint32_t bring(uint64_t seed) {
    ShareLayout layout(*store_, shares_);
    Breaks breaks;
    for (uint32_t number = 0; number < kShares; ++number) {
      const ShareId share{number};
      if (mix(seed, number) % 5 < 2) continue;
      if (shares_[share].frame == kZeroFrame)
        shares_[share].frame =
            pins_.add_new(reservation_, layout.frame_for(share)).value_or(kZeroFrame);
      EXPECT_NE(shares_[share].frame, kZeroFrame);
      breaks.add(number, raw(shares_[share].frame));
    }
    return breaks.count();
  }

  const std::unique_ptr<FrameStore> store_ = must(FrameStore::create(2 * kShares));
  Reservation reservation_{*store_};
  Pins pins_{*store_};
  SparseArray<ShareId, FrameIdentity> shares_{kShares};
};

TEST_F(ShareLayoutTest, ALaterGroupFillsTheHolesThatTheFirstHasLeft) {
  EXPECT_EQ(bring(1), 1);
  for (uint32_t i = 0; i < kShares / 2; ++i) pins_.add_new(reservation_);  // Private pages.
  EXPECT_EQ(bring(2), 1);
}

TEST_F(ShareLayoutTest, SharesStillGetFramesWhenNoBlockIsFree) {
  for (uint32_t frame = 1; frame <= store_->capacity(); frame += FreeList::kBlockFrames)
    pins_.add_new(reservation_, FrameId{frame});
  EXPECT_GT(bring(1), kShares / 10);
}

}  // namespace
}  // namespace caravan
