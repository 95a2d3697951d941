#pragma once

// The clocks that the promises rest on.

#include "base/clock.h"

namespace caravan {

// How often each end sends a heartbeat, and the source harvests dirty logs.
inline constexpr Duration kTickInterval = 10ms;

// A peer, or any one stream from it, that says nothing for this long is given up.
inline constexpr Duration kSilenceLimit = 3s;

// A sound stream may bring nothing for this long, between two empty messages.
inline constexpr Duration kIdleStream = 1s;

// A lent guest may execute for this long after the destination asked for a renewal that was
// granted.
inline constexpr Duration kLease = 1500ms;
inline constexpr Duration kRenewalInterval = 50ms;

// The source waits this long after granting that request before it runs the guest itself. The slack
// covers clocks that run at different rates, and a batch of steps that was under way.
inline constexpr Duration kLeaseWait = kLease + 200ms;

// If only one stream falls silent, renewals go on until that is noticed.
static_assert(kSilenceLimit + kLeaseWait < 5s, "P4: a guest runs on the source again within 5 s");
static_assert(kIdleStream <= kLeaseWait, "P4 again, if a cut hides that from the source");

// After a commit, the destination has this long to confirm it, before the source takes the guests
// back. A sound one needs milliseconds.
inline constexpr Duration kConfirmationWait = 1500ms;
static_assert(kSilenceLimit + kConfirmationWait < 5s, "a frozen destination costs no more than P4");

// Guests that cannot run on loan wait for etcd for this long, and then go home.
inline constexpr Duration kRegistryWait = 2s;

// After a commit the source frees frames for this long before it reports the end, so that the
// operator of a small drain finds them gone. The rest is the host's own housekeeping.
inline constexpr Duration kFreeingWait = 20ms;

// A guest stops within milliseconds, and boots within a second. One that holds a migration up for
// this long is frozen, and the others should not stay on loan for it.
inline constexpr Duration kStuckLimit = 10s;

// An arriving guest whose agent has died exits after this long, which sends its clients home.
inline constexpr Duration kOrphanLimit = 3500ms;
static_assert(kSilenceLimit < kOrphanLimit, "an agent that stood still finds its link lost first");

}  // namespace caravan
