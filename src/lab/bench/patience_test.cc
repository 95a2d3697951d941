#include "lab/bench/patience.h"

#include <gtest/gtest.h>

#include <memory>

namespace caravan {
namespace {

// Fails twice like this, and then tells how often it was called.
auto failing_twice(Code code) {
  return [code, calls = std::make_shared<int>()]() -> Result<int> {
    if (++*calls <= 2) return error(code, "not now");
    return *calls;
  };
}

TEST(Patience, OutlastsASilence) {
  EXPECT_EQ(patiently(failing_twice(Code::kUnavailable), 24h).value_or(0), 3);
}

TEST(Patience, TakesAnyOtherErrorForTheAnswer) {
  EXPECT_EQ(patiently(failing_twice(Code::kDataLoss), 24h).status().code(), Code::kDataLoss);
}

TEST(Patience, RunsOut) {
  EXPECT_EQ(patiently(failing_twice(Code::kUnavailable), 0s).status().code(), Code::kUnavailable);
}

}  // namespace
}  // namespace caravan
