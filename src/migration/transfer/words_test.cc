#include "migration/transfer/words.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace caravan {
namespace {

using Page = std::array<std::byte, kPageBytes>;

Page noise(uint64_t seed) {
  Page page;
  fill_with_noise(page, seed);
  return page;
}

Page with_changes(Page page, size_t changes, uint64_t seed) {
  for (size_t i = 0; i < changes; ++i) page[to_range(mix(seed, i), kPageBytes)] ^= std::byte{0x40};
  return page;
}

TEST(Words, GiveThePageBackEvenIfTheyTookItsPlace) {
  for (size_t changes = 0; changes < 500; ++changes) {
    const Page base = noise(changes);
    const Page page = with_changes(base, changes, changes);
    Page coded = page;
    const size_t size = encode_words(coded, base, coded.data()).value();
    EXPECT_LE(size, 8 + 9 * changes);
    std::span<const std::byte> bytes(coded.data(), size);
    Page decoded{};
    ASSERT_TRUE(decode_words(bytes, base, decoded));
    EXPECT_TRUE(bytes.empty());
    EXPECT_TRUE(decoded == page);
    EXPECT_TRUE(resembles(page, base));
  }
}

TEST(Words, LeaveANewPageAsItIs) {
  Page page = noise(1);
  EXPECT_FALSE(resembles(page, noise(2)));
  EXPECT_FALSE(encode_words(page, noise(2), page.data()));
  EXPECT_TRUE(page == noise(1));
}

TEST(Words, ThatAreCutShortAreRefused) {
  const Page base = noise(1);
  Page coded{};
  const size_t size = encode_words(with_changes(base, 20, 1), base, coded.data()).value();
  for (size_t part = 0; part < size; ++part) {
    std::span<const std::byte> bytes(coded.data(), part);
    Page page{};
    EXPECT_FALSE(decode_words(bytes, base, page));
  }
}

}  // namespace
}  // namespace caravan
