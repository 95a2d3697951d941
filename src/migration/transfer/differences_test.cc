#include "migration/transfer/differences.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

namespace caravan {
namespace {

using Page = std::array<std::byte, kPageBytes>;

struct Pages final : PageReader {
  void visit(absl::FunctionRef<void(size_t, PageView)> see) const override {
    for (size_t i = 0; i < all.size(); ++i) see(i, all[i]);
  }
  std::vector<Page> all;
};

// One guest's pages, in each of which a byte of the given lines is changed.
struct Change {
  explicit Change(std::vector<Lines> changed) : lines(std::move(changed)) {
    for (const Lines each : lines) {
      fill_with_noise(before.all.emplace_back(), each);
      Page& page = after.emplace_back(before.all.back());
      for (size_t line = 0; line < 64; ++line) {
        if ((each >> line & 1) != 0)
          page[line * kLineBytes + mix(each, line) % kLineBytes] ^= std::byte{1};
      }
      EXPECT_EQ(lines_that_differ(before.all.back(), page), each);
    }
  }
  std::vector<Lines> lines;
  Pages before;
  std::vector<Page> after;
};

// Sends them in one message, checks what arrives, and gives the size of its payload.
size_t carry(const std::vector<Change>& changes) {
  wire::Checkpoints checkpoints;
  std::vector<Page> pages;
  for (const Change& change : changes) {
    wire::Checkpoints::Checkpoint& checkpoint = *checkpoints.add_checkpoints();
    for (uint32_t number = 0; const Page& page : change.after) {
      checkpoint.mutable_written()->add_pages(number++);
      pages.push_back(page);
    }
    describe_lines(change.lines, checkpoint);
  }
  Payload payload;
  payload.resize(pages.size() * kPageBytes);
  std::ranges::copy(std::as_bytes(std::span(pages)), payload.bytes().begin());
  drop_unchanged_lines(checkpoints, std::vector<uint64_t>(pages.size()), payload);

  std::span<const std::byte> rest = payload.bytes();
  for (int i = 0; const Change& change : changes) {
    const wire::Checkpoints::Checkpoint& checkpoint = checkpoints.checkpoints(i++);
    const std::span carried = rest.first(bytes_carried(checkpoint).value());
    rest = rest.subspan(carried.size());
    const std::span expected = std::as_bytes(std::span(change.after));
    if (checkpoint.lines().empty()) {
      EXPECT_TRUE(std::ranges::equal(carried, expected));
    } else {
      const Payload whole = restore_lines(lines_of(checkpoint), carried, change.before);
      EXPECT_TRUE(std::ranges::equal(whole.bytes(), expected));
    }
  }
  EXPECT_TRUE(rest.empty());
  return payload.size();
}

TEST(Differences, OnlyTheChangedLinesCross) {
  EXPECT_EQ(carry({Change({0b11, 0, Lines{1} << 63, kAllLines})}), 3 * kLineBytes + kPageBytes);
}

TEST(Differences, WholePagesGoBetweenOthers) {
  EXPECT_EQ(carry({Change({0b101}), Change({kAllLines, kAllLines}), Change({0b10})}),
            3 * kLineBytes + 2 * kPageBytes);
}

TEST(Differences, AnyLinesAreRestored) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const Lines few = mix(seed, 1) & mix(seed, 2) & mix(seed, 3);
    const Lines many = mix(seed, 4) | mix(seed, 5);
    EXPECT_EQ(carry({Change({few, many})}),
              (std::popcount(few) + std::popcount(many)) * kLineBytes);
  }
}

TEST(Differences, WholePagesCostNoDescription) {
  wire::Checkpoints::Checkpoint checkpoint;
  describe_lines(std::array{kAllLines, kAllLines}, checkpoint);
  EXPECT_EQ(checkpoint.ByteSizeLong(), 0);
}

TEST(Differences, LinesForTooFewPagesAreRefused) {
  wire::Checkpoints::Checkpoint checkpoint;
  checkpoint.mutable_written()->add_pages(1);
  checkpoint.mutable_written()->add_pages(2);
  checkpoint.add_lines(1);
  EXPECT_FALSE(bytes_carried(checkpoint).ok());
}

}  // namespace
}  // namespace caravan
