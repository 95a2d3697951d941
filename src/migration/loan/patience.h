#pragma once

#include <algorithm>

#include "base/clock.h"
#include "migration/protocol/timing.h"

namespace caravan {

// P4's second, less the time for which the source waits after a lease, and as much again to spare.
inline constexpr Duration kLongestWaitNearby = 1s - 2 * kLeaseSlack;
// P10's 5 s leave room for the longest lease after this.
inline constexpr Duration kLongestWait = 2 * kLongestLease;

// A request that waits on a loan.
struct LentWait {
  Instant since;
  Instant last_answer_at{};  // To any of its guest's clients.
  // Clients are known to ask for more than the link carries, and the guest has been lent all the
  // same, since it could not stand still for long enough.
  bool last_resort = false;
};

// On a short path: when the loan must be over, so that the request can be served at home. To end a
// last resort would only void its audit, so that slows its clients for as long as it answers them.
inline Instant end_of_patience(const LentWait& wait) {
  if (!wait.last_resort) return wait.since + kLongestWaitNearby;
  return std::min(std::max(wait.since, wait.last_answer_at) + kLongestWaitNearby,
                  wait.since + kLongestWait);
}

}  // namespace caravan
