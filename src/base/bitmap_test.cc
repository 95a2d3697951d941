#include "base/bitmap.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace caravan {
namespace {

TEST(Bitmap, AFullOneHasEveryNumberAndNoMore) {
  for (const uint32_t size : {0, 1, 64, 65, 4097}) {
    Bitmap bitmap = Bitmap::full(size);
    for (uint32_t n = 0; n < size; ++n) ASSERT_EQ(bitmap.take(0), n);
    EXPECT_TRUE(bitmap.empty());
  }
}

// A peer's offer chooses the size.
TEST(Bitmap, TheLargestCanBeFilled) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "its shadow would take gigabytes, and there is only one thread";
#endif
  EXPECT_EQ(Bitmap::full(UINT32_MAX).next(UINT32_MAX - 1), UINT32_MAX - 1);
}

TEST(Bitmap, AgreesWithASetAcrossWordsAndSummaries) {
  for (const uint32_t size : {1, 64, 65, 4096, 4097, 20'000}) {
    Bitmap bitmap(size);
    std::set<uint32_t> set;
    for (uint64_t round = 0; round < 2000; ++round) {
      const auto n = static_cast<uint32_t>(to_range(mix(size, round), size));
      const auto next = set.lower_bound(n);
      ASSERT_EQ(bitmap.next(n), next == set.end() ? std::nullopt : std::optional(*next));
      // It stays sparse, so that searches have far to go.
      if (next != set.end() && set.size() > 4) {
        ASSERT_TRUE(bitmap.erase(*next));
        set.erase(next);
      } else {
        ASSERT_EQ(bitmap.insert(n), set.insert(n).second);
      }
      ASSERT_EQ(bitmap.count(), set.size());
    }
  }
}

TEST(Bitmap, TakeGoesRoundAtTheEnd) {
  Bitmap bitmap(10'000);
  bitmap.insert(3);
  bitmap.insert(9'999);
  EXPECT_EQ(bitmap.take(4), 9'999U);
  EXPECT_EQ(bitmap.take(10'000), 3U);
  EXPECT_EQ(bitmap.take(0), std::nullopt);
  EXPECT_FALSE(bitmap.erase(3));
}

}  // namespace
}  // namespace caravan
