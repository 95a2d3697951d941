#include "migration/transfer/share_turns.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr GuestIndex kFirst{0};
constexpr GuestIndex kSecond{1};

class ShareTurnsTest : public testing::Test {
 protected:
  ShareTurnsTest() {
    for (const std::vector<uint32_t>& shares :
         {std::vector<uint32_t>{200, 1, 2, 70, 1, 5}, {2, 70, 71, 5}}) {
      ShareSet set;
      for (const uint32_t share : shares) set.add(ShareId{share});
      set.sort();
      turns.add(set);
    }
    unsent.erase(5);
  }

  std::vector<uint32_t> take_all(GuestIndex guest) {
    std::vector<uint32_t> taken;
    while (const auto share = turns.take(guest)) unsent.erase(taken.emplace_back(raw(*share)));
    return taken;
  }

  ShareTurns turns;
  Bitmap unsent = Bitmap::full(201);
};

TEST_F(ShareTurnsTest, PoolsGoByTheFirstGuestAndKeepTemplatesApart) {
  std::array<wire::Offer::Template, 1> templates;
  templates[0].set_pages(10);
  const policy::Sharing sharing = turns.sharing(unsent, templates);
  EXPECT_TRUE(sharing.pools[0].is_template);
  EXPECT_THAT(sharing.guests[kFirst].draws, ElementsAre(FieldsAre(0, 2), FieldsAre(1, 2)));
  EXPECT_THAT(sharing.guests[kSecond].draws,
              ElementsAre(FieldsAre(0, 1), FieldsAre(1, 1), FieldsAre(3, 1)));
}

TEST_F(ShareTurnsTest, AShareGoesInTheFirstTurnThatNeedsItAndAgainIfItWasLost) {
  turns.assign(std::array{kSecond, kFirst}, unsent);
  turns.rewind(unsent);
  EXPECT_THAT(take_all(kSecond), ElementsAre(2, 70, 71));
  unsent.insert(70);
  turns.rewind(unsent);
  EXPECT_EQ(turns.left(kSecond), 1);
  EXPECT_THAT(take_all(kSecond), ElementsAre(70));
  EXPECT_THAT(take_all(kFirst), ElementsAre(1, 200));
}

}  // namespace
}  // namespace caravan
