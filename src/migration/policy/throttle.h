#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/per_guest.h"

namespace caravan::policy {

// Slows guests that outrun the link, by rationing what costs it: pages that join the backlog.
// Writing a page that is in the backlog already is free. The ration is split max-min fairly, so a
// guest that writes less than its share is not slowed at all.
class Throttle {
 public:
  Throttle(size_t guests, Instant now) : balances_(guests), refilled_at_(now) {}

  void charge(GuestIndex guest, uint32_t pages) { balances_[guest] -= pages; }
  // Call after each harvest, with the ration for all guests together.
  void refill(double pages_per_s, Instant now);
  // How many more pages the guest may dirty until then.
  uint64_t allowance(GuestIndex guest) const;

 private:
  PerGuest<double> balances_;
  Instant refilled_at_;
};

}  // namespace caravan::policy
