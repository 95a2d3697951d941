#pragma once

#include <algorithm>
#include <cstdlib>
#include <set>

#include "base/clock.h"
#include "base/ids.h"

namespace caravan {

// Says when a real guest may leave home. Its process on the destination must have mapped its
// frames, which takes longer the larger it is, and must not have to share the processors with a
// crowd of others that load their states and warm up. So neither comes into the guest's pause.
class Turns {
 public:
  static constexpr Duration kLength = 20ms;
  static inline const int kMostLoading = std::getenv("TURNS") ? std::atoi(std::getenv("TURNS")) : 3;

  // As the destination's last heartbeat has it: see Execution::ready.
  void set_unready(std::set<GuestIndex> guests) { unready_ = std::move(guests); }
  bool is_ready(GuestIndex guest) const { return !unready_.contains(guest); }

  // If it gives true, the turn is that guest's.
  bool take(GuestIndex guest, Instant now, auto has_left) {
    if (!is_ready(guest) || now < next_at_ ||
        std::ranges::count_if(unready_, has_left) >= kMostLoading)
      return false;
    next_at_ = now + kLength;
    return true;
  }

 private:
  std::set<GuestIndex> unready_;
  Instant next_at_{};
};

}  // namespace caravan
