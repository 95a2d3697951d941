#include "base/cached.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/status.h"

namespace caravan {
namespace {

TEST(Cached, KeepsAValue) {
  int computed = 0;
  Cached<Result<int>> cached({1h, 1, 1h}, [&] { return ++computed; });
  EXPECT_EQ(cached.get().value_or(0), 1);
  EXPECT_EQ(cached.get().value_or(0), 1);
}

TEST(Cached, ButNotPastItsGreatestAgeHoweverLongItTook) {
  int computed = 0;
  Cached<int> cached({1ms, 1'000'000, 5ms}, [&] {
    std::this_thread::sleep_for(10ms);
    return ++computed;
  });
  EXPECT_EQ(cached.get(), 1);
  EXPECT_EQ(cached.get(), 2);
}

TEST(Cached, KeepsNoError) {
  Result<int> next = error(Code::kUnavailable, "away");
  Cached<Result<int>> cached({1h, 1, 1h}, [&] { return next; });
  EXPECT_FALSE(cached.get().ok());
  next = 7;
  EXPECT_EQ(cached.get().value_or(0), 7);
}

}  // namespace
}  // namespace caravan
