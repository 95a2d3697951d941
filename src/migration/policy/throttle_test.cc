#include "migration/policy/throttle.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace caravan::policy {
namespace {

// The pages a second that guests get from a ration of 3,000, if they want these.
std::vector<double> granted(const std::vector<uint32_t>& wanted_per_s) {
  constexpr int kTicksPerS = 100;
  constexpr int kSeconds = 10;
  Instant now{};
  Throttle throttle(wanted_per_s.size(), now);
  PerGuest<double> written(wanted_per_s.size());
  for (int tick = 0; tick < kTicksPerS * kSeconds; ++tick) {
    throttle.refill(3000, now += 10ms);
    for (const GuestIndex guest : written.indexes()) {
      const auto pages =
          std::min<uint32_t>(wanted_per_s[raw(guest)] / kTicksPerS, throttle.allowance(guest));
      throttle.charge(guest, pages);
      written[guest] += static_cast<double>(pages) / kSeconds;
    }
  }
  return written;
}

TEST(Throttle, KeepsGuestsWithinTheRationAndSparesTheLightOnes) {
  const struct {
    std::vector<uint32_t> wanted;
    std::vector<double> expected;
  } kCases[] = {
      {{500, 500}, {500, 500}},
      {{9000, 90'000}, {1500, 1500}},
      {{0, 9000}, {0, 3000}},
      {{0, 9000, 9000}, {0, 1500, 1500}},
  };
  for (const auto& [wanted, expected] : kCases) {
    const std::vector<double> got = granted(wanted);
    for (size_t i = 0; i < got.size(); ++i) EXPECT_NEAR(got[i], expected[i], 15) << wanted[i];
  }
}

TEST(Throttle, LetsAGuestSaveLittleAndMakesItPayOffWhatItOverdrew) {
  const GuestIndex guest{0};
  Throttle throttle(1, Instant{});
  throttle.refill(1000, Instant(1h));
  EXPECT_EQ(throttle.allowance(guest), 50U);
  throttle.charge(guest, 70);
  throttle.refill(1000, Instant(1h + 15ms));
  EXPECT_EQ(throttle.allowance(guest), 0U);
}

}  // namespace
}  // namespace caravan::policy
