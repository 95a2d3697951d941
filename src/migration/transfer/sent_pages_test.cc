#include "migration/transfer/sent_pages.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"

namespace caravan {
namespace {

using Page = std::array<std::byte, kPageBytes>;
constexpr GuestIndex kGuest{0};

class Resends : public testing::Test {
 protected:
  struct Sent {
    uint32_t stamp;
    Page meant;
    Page carried;
    SentPages::Outcome outcome;
  };

  Resends() {
    source.watch(kGuest);
    for (uint64_t seed = 0; Page & page : pages) fill_with_noise(page, seed++);
  }

  Sent send(uint32_t page, uint32_t stamp) {
    pages.at(page)[mix(++writes) % kPageBytes] ^= std::byte{1};
    Sent sent{stamp, pages[page], pages[page]};
    sent.outcome =
        source.shrink(kGuest, PageNumber{page}, stamp, sent.carried, sent.carried.data());
    return sent;
  }
  void land(const Sent& sent) {
    Page page = sent.carried;
    std::span<const std::byte> bytes = std::span(sent.carried).first(sent.outcome.size);
    ASSERT_TRUE(!sent.outcome.base ||
                destination.restore(*sent.outcome.base, sent.stamp, bytes, page).ok());
    ASSERT_EQ(page, sent.meant);
    ASSERT_TRUE(!sent.outcome.kept_in ||
                destination.keep(*sent.outcome.kept_in, sent.stamp, page).ok());
  }

  SentPages source;
  LandedPages destination;
  std::array<Page, 8> pages;
  uint64_t writes = 0;
};

TEST_F(Resends, DifferFromTheLastOnceThatHasLanded) {
  EXPECT_FALSE(send(0, 1).outcome.base);
  land(send(0, 2));
  source.settle_up_to(2);
  const Sent third = send(0, 3);
  EXPECT_EQ(third.outcome.size, 17);
  land(third);
  land(third);
}

TEST_F(Resends, ButNotFromOneThatWasLostOrWasPackedAgain) {
  send(0, 1);
  source.distrust_up_to(2);
  send(1, 2);  // By a stream of the old link.
  source.settle_up_to(2);
  EXPECT_FALSE(send(0, 3).outcome.base);
  EXPECT_FALSE(send(1, 4).outcome.base);
  land(send(1, 4));
  source.settle_up_to(4);
  land(send(1, 5));
}

TEST_F(Resends, AreRightInAnyOrderOfArrivalAndAcrossLostLinks) {
  std::vector<Sent> under_way;
  int differences = 0;
  for (uint32_t stamp = 1; stamp < 20'000; ++stamp) {
    differences +=
        under_way.emplace_back(send(mix(stamp, 1) % pages.size(), stamp)).outcome.base ? 1 : 0;
    if (mix(stamp, 2) % 500 == 0) {
      under_way.clear();
      source.distrust_up_to(stamp);
    }
    if (mix(stamp, 3) % 700 == 0) {
      source.forget(kGuest);
      source.watch(kGuest);
    }
    for (uint64_t turn = 4; !under_way.empty() && mix(stamp, turn) % 5 < 3; ++turn) {
      const auto next = under_way.begin() + static_cast<int>(mix(turn, stamp) % under_way.size());
      ASSERT_NO_FATAL_FAILURE(land(*next));
      under_way.erase(next);
    }
    source.settle_up_to(under_way.empty() ? stamp : under_way.front().stamp - 1);
  }
  EXPECT_GT(differences, 10'000);
}

TEST_F(Resends, ThatAreWhollyNewSoonCostNothing) {
  for (uint32_t stamp = 1; stamp <= kSentPageSlots + 1; ++stamp) {
    fill_with_noise(pages[0], stamp);
    send(0, stamp);
    source.settle_up_to(stamp);
  }
  source.watch(kGuest);
  EXPECT_FALSE(source.watches(kGuest));
}

TEST_F(Resends, FromASlotThatIsEmptyOrOutOfRangeAreAnError) {
  std::span<const std::byte> bytes = pages[0];
  EXPECT_FALSE(destination.restore(3, 1, bytes, pages[1]).ok());
  EXPECT_FALSE(destination.keep(kSentPageSlots, 1, pages[0]).ok());
}

}  // namespace
}  // namespace caravan
