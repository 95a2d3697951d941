#include "migration/transfer/backlog.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

TEST(Backlog, APageIsThereOnceAndWarmsAsItsWritesDouble) {
  Backlog backlog;
  backlog.grow_to(10, 10);
  const PageNumber page{4};
  backlog.add_unwritten(page);
  for (const int heat : {1, 2, 2, 3}) {
    EXPECT_FALSE(backlog.add_written(page));
    EXPECT_EQ(backlog.count(heat), 1U);
    EXPECT_EQ(backlog.size(), 1U);
  }
  for (int i = 0; i < 1000; ++i) backlog.add_written(page);
  EXPECT_EQ(backlog.take(kHeats - 1), page);

  EXPECT_TRUE(backlog.add_written(page));
  EXPECT_EQ(backlog.count(kHeats - 1), 1U) << "being sent does not cool it";
}

TEST(Backlog, TakingGoesRoundFromWhereItWasSent) {
  Backlog backlog;
  backlog.grow_to(10, 10);
  for (const uint32_t page : {1, 5, 8}) backlog.add_unwritten(PageNumber{page});
  backlog.seek(PageNumber{4});
  for (const uint32_t page : {5, 8, 1}) EXPECT_EQ(backlog.take(0), PageNumber{page});
  EXPECT_EQ(backlog.take(0), std::nullopt);
  EXPECT_EQ(backlog.size(), 0U);
}

TEST(Backlog, KeepsWhatItHasAsItGrows) {
  Backlog backlog;
  backlog.grow_to(10, 9000);
  backlog.add_written(PageNumber{9});
  backlog.grow_to(9000, 9000);
  backlog.add_written(PageNumber{8999});
  for (const uint32_t page : {9, 8999}) EXPECT_EQ(backlog.take(1), PageNumber{page});
}

}  // namespace
}  // namespace caravan
