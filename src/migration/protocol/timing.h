#pragma once

// The clocks that the promises rest on.

#include <algorithm>

#include "base/clock.h"

namespace caravan {

// How often each end sends a heartbeat, and the source harvests dirty logs.
inline constexpr Duration kTickInterval = 10ms;

// A peer, or any one stream from it, that says nothing for this long is given up.
inline constexpr Duration kSilenceLimit = 3s;

// A lent guest may execute for the length of a lease after the destination asked for a renewal that
// was granted. The shortest outlasts the time for which a busy machine has been seen to hold a
// process up, and a long or slow path gets more.
inline constexpr Duration kShortestLease = 400ms;
inline constexpr Duration kLongestLease = 1500ms;
inline constexpr Duration kRenewalInterval = 25ms;

constexpr Duration lease_for(Duration shortest_round_trip, Duration slowest_round_trip) {
  return std::min(
      {kShortestLease + 2 * slowest_round_trip, 600ms + 20 * shortest_round_trip, kLongestLease});
}

// The source waits this much longer than a lease that it has granted before it runs the guest
// itself. That covers clocks that run at different rates, and a batch of steps that was under way.
inline constexpr Duration kLeaseSlack = 100ms;
inline constexpr Duration kLeaseWait = kLongestLease + kLeaseSlack;

// The destination gives a loan up this long after its lease. By then the source has too.
inline constexpr Duration kLapseGrace = 2 * kLeaseSlack;

static_assert(lease_for(5ms, 1h) + kLapseGrace < 1s, "P4: on a short path it answers within 1 s");
// A guest whose page or receipt does not come is returned after a lease too.
static_assert(2 * kLongestLease + kLapseGrace < 5s, "P4: and within 5 s on any");

// A lease must outlast the way that its request and its grant take, and be of some use after that.
inline constexpr Duration kLongestPathForLoans = 600ms;
static_assert(2 * kLongestPathForLoans + 2 * kLeaseSlack < kLongestLease);

// A guest with leave may commit without its source. If the source has not found that out so long
// after the last lease, the guest's process there sends its clients on, in case it has.
inline constexpr Duration kDoubtWait = 2s;
// It does so for this long after the destination was last heard. No other VM gets that address for
// ten minutes.
inline constexpr Duration kLongestRedirect = 8min;

// P10: until it has leave, no guest is kept from running for longer than this. One that is handed
// over without a loan is resumed when its time is up, and one that is slowed may write a page this
// often.
inline constexpr Duration kLongestStop = 5s;
constexpr Duration longest_stop(Duration max_stall) {
  return std::max(kLongestStop, max_stall) - 2 * kLeaseSlack;
}
inline constexpr Duration kSlowestWrite = 2500ms;
// A guest that has come home runs for this long before it can be stopped again.
inline constexpr Duration kRest = 200ms;
// P10: a migration that has come no nearer to its end for this long is given up.
inline constexpr Duration kPatience = 1min;
// After this long without progress it has had a setback, and is making up for that for as long as
// what is left falls at least this often.
inline constexpr Duration kSetbackTime = 15s;
inline constexpr Duration kSteadyFall = 500ms;

// How long a migration waits for a new link, unless the operator says otherwise.
inline constexpr Duration kDefaultResumeWithin = 30s;

// After a commit, the destination has this long to list its arrivals, before the source lists none.
// A sound one needs milliseconds.
inline constexpr Duration kConfirmationWait = 1500ms;
static_assert(kConfirmationWait < kDoubtWait, "a guest that is taken back keeps its clients");
static_assert(kSilenceLimit + kConfirmationWait < 5s, "a frozen destination costs no more than P4");

// Guests wait on the destination for etcd for this long, and then go home.
inline constexpr Duration kRegistryWait = 2s;

// After a commit the source frees frames for this long before it reports the end, so that the
// operator of a small drain finds them gone. The rest is the host's own housekeeping.
inline constexpr Duration kFreeingWait = 20ms;

// A guest stops within milliseconds, and boots within a second. One that holds a migration up for
// this long is frozen, and the others should not stay on loan for it.
inline constexpr Duration kStuckLimit = 10s;

// An arriving guest whose agent stands still exits this long after its migration would have ended.
inline constexpr Duration kOrphanLimit = 3500ms;
static_assert(kSilenceLimit < kOrphanLimit, "an agent that stood still finds its link lost first");

}  // namespace caravan
