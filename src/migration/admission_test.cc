#include "migration/admission.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace caravan {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class Admission : public testing::Test {
 protected:
  // The link carries 1,000 frames a second.
  Result<uint64_t> ask(uint64_t frames, uint64_t linked = 0, double splits_per_s = 0) {
    wire::Offer offer;
    offer.set_frames(frames);
    offer.set_splits_per_s(splits_per_s);
    offer.set_bandwidth_bits_per_s(1000 * kPageBytes * 8);
    return admit(offer, linked, *store, "h2");
  }

  const std::unique_ptr<FrameStore> store = FrameStore::create(10'000).value();
};

TEST_F(Admission, IsExactToTheFrameAndGivesBothFigures) {
  EXPECT_EQ(ask(10'000).value(), 10'000U);
  EXPECT_EQ(ask(10'500, 500).value(), 10'000U);
  EXPECT_THAT(message_of(ask(10'001).status()),
              AllOf(HasSubstr("40964096 bytes"), HasSubstr("40960000 bytes")));
}

TEST_F(Admission, CountsWhatOthersHaveReserved) {
  Reservation rival(*store);
  ASSERT_TRUE(rival.grow_to(1));
  EXPECT_THAT(message_of(ask(10'000).status()), HasSubstr("reserved for other migrations"));
}

TEST_F(Admission, ReservesForGrowthAndRefusesGrowthThatClearlyWillNotFit) {
  EXPECT_EQ(ask(4'000, 0, 500).value(), 6'000U);
  EXPECT_THAT(message_of(ask(4'000, 0, 2'000).status()), HasSubstr("growth"));
}

}  // namespace
}  // namespace caravan
