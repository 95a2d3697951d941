#pragma once

// When a packet reached the machine, which a process that stood still cannot tell from its events.

#include <chrono>

#include "base/clock.h"

namespace caravan {

// The kernel's ticks decide, since nobody can set those. The packet's stamp is of the wall clock,
// and only places it among its neighbours if it agrees with them.
inline Instant time_of_arrival(Span by_ticks, Instant by_stamp) {
  constexpr Duration kLateTick = 25ms;
  const bool agrees =
      by_ticks.since - kLateTick < by_stamp && by_stamp < by_ticks.until + kLateTick;
  return agrees ? by_stamp : by_ticks.since;
}

// It takes the best of a few readings, since the process may be preempted within one.
inline Instant by_our_clock(Duration wall_time) {
  Instant best{};
  Duration least = Duration::max();
  for (int reading = 0; reading < 3; ++reading) {
    const Instant before = Clock::now();
    const Duration age = std::chrono::system_clock::now().time_since_epoch() - wall_time;
    if (const Duration taken = Clock::now() - before; taken < least) {
      least = taken;
      best = before - age;
    }
  }
  return best;
}

}  // namespace caravan
