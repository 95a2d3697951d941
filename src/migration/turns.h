#pragma once

#include <algorithm>
#include <set>
#include <span>

#include "base/clock.h"
#include "base/ids.h"

namespace caravan {

// Says when a real guest may leave home. Its process on the destination must have mapped its
// frames, which takes longer the larger it is, and must not have to share the processors with a
// crowd of others that load their states and warm up. So neither comes into the guest's pause.
class Turns {
 public:
  static constexpr Duration kLength = 20ms;

  // A real guest, as its destination sees it.
  struct Arrival {
    GuestIndex guest;
    bool ready = false;     // See Execution::ready.
    bool had_turn = false;  // It has left home, and not together with all the others.
  };

  // For the destination's heartbeat. While as many warm up as it has processors for, it is ready
  // for nobody else. See journal/real-guests-measured.md for the numbers.
  static std::set<GuestIndex> unready_among(std::span<const Arrival> arrivals,
                                            unsigned processors) {
    const auto warms_up = [](const Arrival& each) { return each.had_turn && !each.ready; };
    const bool crowded = std::ranges::count_if(arrivals, warms_up) >= std::max(3U, processors / 4);
    std::set<GuestIndex> unready;
    for (const Arrival& each : arrivals) {
      if (!each.ready || (crowded && !each.had_turn)) unready.insert(each.guest);
    }
    return unready;
  }

  // As the destination's last heartbeat has it.
  void set_unready(std::set<GuestIndex> guests) { unready_ = std::move(guests); }
  bool is_ready(GuestIndex guest) const { return !unready_.contains(guest); }

  // If it gives true, the turn is that guest's.
  bool take(GuestIndex guest, Instant now) {
    if (!is_ready(guest) || now < next_at_) return false;
    next_at_ = now + kLength;
    return true;
  }

 private:
  std::set<GuestIndex> unready_;
  Instant next_at_{};
};

}  // namespace caravan
