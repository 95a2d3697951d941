#include "migration/transfer/backlog.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

std::optional<PageNumber> take_one(Backlog& backlog, int heat) {
  const NumberRun taken = backlog.take(heat, 1);
  EXPECT_LE(taken.count(), 1U);
  return taken.empty() ? std::nullopt : std::optional(PageNumber{taken.last()});
}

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
  EXPECT_EQ(take_one(backlog, kHeats - 1), page);

  EXPECT_TRUE(backlog.add_written(page));
  EXPECT_EQ(backlog.count(kHeats - 1), 1U) << "being sent does not cool it";
}

TEST(Backlog, TakingGoesRoundFromWhereItWasSent) {
  Backlog backlog;
  backlog.grow_to(10, 10);
  for (const uint32_t page : {1, 5, 8}) backlog.add_unwritten(PageNumber{page});
  backlog.seek(PageNumber{4});
  for (const uint32_t page : {5, 8, 1}) EXPECT_EQ(take_one(backlog, 0), PageNumber{page});
  EXPECT_EQ(take_one(backlog, 0), std::nullopt);
  EXPECT_EQ(backlog.size(), 0U);
}

TEST(Backlog, RunsOfAnyLengthGiveEachPageOnceAndInOrder) {
  constexpr uint32_t kPages = 9000;
  for (uint32_t most = 1; most <= 65; ++most) {
    Backlog backlog;
    backlog.grow_to(kPages, kPages);
    std::vector<uint32_t> expected;
    for (uint32_t i = 0; i < kPages; i += i < 500 ? 1 : i % 131) {
      expected.push_back((4100 + i) % kPages);
      backlog.add_unwritten(PageNumber{expected.back()});
    }
    backlog.seek(PageNumber{4100});
    std::vector<uint32_t> taken;
    for (NumberRun run; !(run = backlog.take(0, most)).empty();) {
      ASSERT_LE(run.count(), most);
      while (!run.empty()) taken.push_back(run.take());
      ASSERT_EQ(backlog.size(), expected.size() - taken.size());
      ASSERT_EQ(backlog.count(0), backlog.size());
    }
    EXPECT_EQ(taken, expected);
  }
}

TEST(Backlog, KeepsWhatItHasAsItGrows) {
  Backlog backlog;
  backlog.grow_to(10, 9000);
  backlog.add_written(PageNumber{9});
  backlog.grow_to(9000, 9000);
  backlog.add_written(PageNumber{8999});
  for (const uint32_t page : {9, 8999}) EXPECT_EQ(take_one(backlog, 1), PageNumber{page});
}

}  // namespace
}  // namespace caravan
