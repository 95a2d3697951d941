#include "migration/transfer/line_sums.h"

#include <gtest/gtest.h>

#include <optional>

#include "base/random.h"
#include "migration/transfer/words.h"

namespace caravan {
namespace {

using Page = std::array<std::byte, kPageBytes>;
constexpr GuestIndex kGuest{0};

class StalePage : public testing::Test {
 protected:
  StalePage() {
    fill_with_noise(page, 1);
    list.add_pages(3);
    sums.watch(kGuest, 4, 7);
  }

  void write(size_t line) { page.at(line * kLineBytes) ^= std::byte{1}; }
  void go_stale(uint32_t stamp, uint32_t settled) {
    wire::Stale stale;
    stale.set_stamp(stamp);
    *stale.add_pages() = list;
    sums.note(stale, settled);
  }
  Lines send(uint32_t stamp) {
    const std::vector<Lines> lines = sums.compare(list, stamp, page);
    return lines.empty() ? kAllLines : lines[0];
  }

  LineSums sums;
  wire::Pages list;
  Page page;
};

TEST_F(StalePage, GoesAgainAsTheLinesThatHaveChanged) {
  EXPECT_EQ(send(1), kAllLines);
  write(10);
  go_stale(2, 1);
  EXPECT_EQ(send(3), Lines{1} << 10);
  write(0);
  write(9);
  go_stale(4, 3);
  EXPECT_EQ(sums.outlook(kGuest).pages_kept, 1);
  EXPECT_EQ(send(5), 0x303U);
  EXPECT_EQ(sums.outlook(kGuest).pages_kept, 0);
  EXPECT_GT(sums.outlook(kGuest).share_spared, 0);
}

TEST_F(StalePage, GoesWholeIfItsStaleMayHaveOvertakenIt) {
  send(1);
  go_stale(2, 0);
  EXPECT_EQ(send(3), kAllLines);
}

TEST_F(StalePage, GoesWholeOnANewLink) {
  send(1);
  go_stale(2, 1);
  sums.distrust_up_to(3);
  sums.watch(kGuest, 4, 7);
  EXPECT_EQ(send(3), kAllLines);  // By a stream of the old one.
  go_stale(4, 3);
  EXPECT_EQ(send(5), kAllLines);
}

TEST_F(StalePage, GoesWholeWhileOtherGuestsHaveAllTheRoom) {
  sums.forget(kGuest);
  sums.watch(GuestIndex{1}, LineSums::kMostPages, 7);
  for (const uint32_t stamp : {1U, 4U}) {
    sums.watch(kGuest, 4, 7);
    send(stamp);
    go_stale(stamp + 1, stamp);
    EXPECT_EQ(send(stamp + 2), stamp == 1 ? kAllLines : 0);
    sums.forget(GuestIndex{1});
  }
}

TEST_F(StalePage, IsRightInAnyOrderOfPackingAndOfArrival) {
  struct Word {
    uint32_t stamp;
    bool stale;
    std::optional<Page> meant;  // Once it is packed.
    Lines lines = kAllLines;
  };
  std::vector<Word> under_way;
  Page frame{};
  uint32_t stamps = 0;
  uint32_t newest_there = 0;
  bool unsent = true;
  int differences = 0;
  for (uint64_t turn = 0; turn < 100'000; ++turn) {
    const uint64_t choice = mix(turn, 1) % 100;
    if (choice < 12) {
      write(mix(turn, 2) % 64);
      if (std::exchange(unsent, true)) continue;
      const uint32_t settled = under_way.empty() ? stamps : under_way.front().stamp - 1;
      under_way.push_back({++stamps, true});
      go_stale(stamps, settled);
    } else if (choice < 40) {
      if (std::exchange(unsent, false)) under_way.push_back({++stamps, false});
    } else if (choice == 40) {
      sums.forget(kGuest);
    } else if (choice < 50) {
      sums.watch(kGuest, 4, 7);
    } else if (!under_way.empty()) {
      const auto word = under_way.begin() + static_cast<int>(mix(turn, 3) % under_way.size());
      if (!word->stale && !word->meant) {
        word->meant = page;
        word->lines = send(word->stamp);
        continue;
      }
      if (!word->stale && word->stamp > newest_there) {
        Page carried = *word->meant;
        if (const std::optional<size_t> size = encode_lines(carried, word->lines, carried.data())) {
          std::span<const std::byte> bytes(carried.data(), *size);
          ASSERT_TRUE(decode_words(bytes, Page(frame), frame));
          ASSERT_TRUE(frame == *word->meant) << turn;
          ++differences;
        }
        frame = *word->meant;
      }
      newest_there = std::max(newest_there, word->stamp);
      under_way.erase(word);
    }
  }
  EXPECT_GT(differences, 500);
}

}  // namespace
}  // namespace caravan
