#include "migration/policy/admission.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "base/ids.h"
#include "base/units.h"

namespace caravan::policy {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class Admission : public testing::Test {
 protected:
  // The link carries 1,000 frames a second.
  Result<uint64_t> ask(uint64_t frames, uint64_t linked = 0, double splits_per_s = 0) {
    wire::Offer offer;
    offer.set_frames(frames);
    offer.add_guests()->set_pages(100'000);
    offer.set_splits_per_s(splits_per_s);
    *offer.add_growth() = growth_of(splits_per_s, 0, 100'000);
    offer.set_bandwidth_bits_per_s(1000 * kPageBytes * 8);
    wire::Capacity capacity;
    capacity.set_linked_frames(linked);
    capacity.set_free_frames(store.capacity - store.reserved);
    return admit(offer, capacity, store, "h2");
  }

  StoreFigures store{.capacity = 10'000};
};

TEST_F(Admission, IsExactToTheFrameAndGivesBothFigures) {
  EXPECT_EQ(ask(10'000).value(), 10'000U);
  EXPECT_EQ(ask(10'500, 500).value(), 10'000U);
  EXPECT_THAT(message_of(ask(10'001).status()),
              AllOf(HasSubstr("40964096 bytes"), HasSubstr("40960000 bytes")));
}

TEST_F(Admission, CountsWhatOthersHaveReserved) {
  store.reserved = 1;
  EXPECT_THAT(message_of(ask(10'000).status()), HasSubstr("reserved for other migrations"));
}

TEST_F(Admission, ReservesForGrowthAndRefusesGrowthThatClearlyWillNotFit) {
  EXPECT_EQ(ask(4'000, 0, 500).value(), 6'000U);
  EXPECT_THAT(message_of(ask(4'000, 0, 2'500).status()), HasSubstr("growth"));
}

constexpr uint64_t kGiBFrames = kGiB / kPageBytes;

// Guests of 4 GiB, of which they began by sharing 60%.
std::vector<wire::Growth> guests(size_t count, double splits_per_s, double split_gib = 0) {
  const auto splits = static_cast<uint64_t>(split_gib * kGiBFrames);
  return {count, growth_of(splits_per_s, splits, 4 * kGiBFrames * 6 / 10)};
}

TEST(Growth, CountsOnlyWhereItClearlyWillNotFit) {
  constexpr uint64_t kSaved = 88 * kGiBFrames;
  const struct {
    const char* what;
    bool fits;
    Prospect prospect;
  } kCases[] = {
      {"the customer's drain", true, {24 * kGiBFrames, 646, kSaved, guests(40, 25)}},
      {"the same at 100 Mbit/s", true, {24 * kGiBFrames, 6460, kSaved, guests(40, 25)}},
      {"twice the room, slowly", false, {37 * kMiB / kPageBytes, 21, kSaved, guests(40, 24.3)}},
      {"a close thing", true, {70 * kMiB / kPageBytes, 21, kSaved, guests(40, 24.3)}},
      {"every write splits", false, {24 * kGiBFrames, 646, kSaved, guests(40, 500)}},
      {"with room for a third", true, {56 * kGiBFrames, 6460, kSaved, guests(40, 500)}},
      {"most of it is behind them", true, {16 * kGiBFrames, 6460, kSaved, guests(40, 500, 1)}},
      {"but not all", false, {4 * kGiBFrames, 6460, kSaved, guests(40, 500, 1)}},
      {"one guest has only so many pages", true, {kGiBFrames, 646, kSaved, guests(1, 20'000)}},
      {"a share's only user", true, {0, 646, 0, guests(1, 500)}},
      {"idle guests and residents", true, {0, 646, kSaved, guests(40, 0), guests(9, 0)}},
      {"residents alone", false, {kGiBFrames, 646, kSaved, {}, guests(10, 100)}},
      {"the group alone", true, {2 * kGiBFrames, 646, kSaved, guests(40, 25)}},
      {"and with residents", false, {2 * kGiBFrames, 646, kSaved, guests(40, 25), guests(9, 50)}},
      {"the residents' reserve", true, {200, 0, kSaved, {}, guests(1, 100)}},
      {"a frame short of it", false, {199, 0, kSaved, {}, guests(1, 100)}},
      {"a peer's nonsense", true, {0, 646, kSaved, guests(1, NAN), guests(1, -1)}},
  };
  for (const auto& [what, fits, prospect] : kCases)
    EXPECT_EQ(check_growth(prospect, "h2").ok(), fits) << what;
}

}  // namespace
}  // namespace caravan::policy
