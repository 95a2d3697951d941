#include "migration/policy/throttle.h"

#include <algorithm>
#include <utility>

#include "migration/policy/tuning.h"

namespace caravan::policy {

void Throttle::refill(double pages_per_s, Instant now) {
  const double pages = pages_per_s * to_seconds(now - std::exchange(refilled_at_, now));
  const double most = std::max(kLeastRationSaved, pages_per_s * to_seconds(kRationSavingTime) /
                                                      static_cast<double>(balances_.size()));
  // What a guest has no room to save goes to those that have.
  const auto wanting = static_cast<double>(
      std::ranges::count_if(balances_, [&](double balance) { return balance < most; }));
  for (double& balance : balances_) {
    if (balance < most) balance = std::min(most, balance + pages / wanting);
  }
}

uint64_t Throttle::allowance(GuestIndex guest) const {
  return static_cast<uint64_t>(std::max(balances_[guest], 0.0));
}

}  // namespace caravan::policy
