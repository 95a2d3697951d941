#pragma once

#include <algorithm>
#include <optional>

#include "hypervisor/execution.h"
#include "migration/protocol/timing.h"

namespace caravan {

// Whether one guest's process gets to run. One that is stopped has a whole copy and passes its
// audit, so nothing else would show that it answers nobody. A guest that is at work shows life
// unasked, and only a quiet one is woken for that.
class Pulse {
 public:
  // An idle guest of a large group is woken less often, so that the host has time for its leases.
  static constexpr Duration interval_for(size_t guests) {
    return std::clamp<Duration>(static_cast<int64_t>(guests) * 200us, 2 * kTickInterval, 200ms);
  }

  // On every tick, from the first handover on.
  void check(Execution& guest, Instant now, Duration interval) {
    // What holds this agent up may hold the guest up too, so little of that counts against it.
    const Duration passed = std::min<Duration>(now - checked_at_, 2 * kTickInterval);
    checked_at_ = now;
    if (!woken_ && now - asked_at_ < interval / 4) return;  // In a crowd, each look counts.
    if (guest.has_shown_life()) {
      alive_at_ = asked_at_;
      begin(guest, now);
    } else if (woken_) {
      silent_for_ += passed;
    } else if (now - asked_at_ >= interval) {
      wake(guest, now);
    }
  }
  void start(Execution& guest, Instant now) {
    alive_at_ = checked_at_ = now;
    begin(guest, now);
  }

  // Only life from now on will count as an answer.
  void demand(Execution& guest, Instant now) {
    demanded_ = true;
    if (!woken_ || guest.has_shown_life()) wake(guest, now);
  }
  bool answered(const Execution& guest) const { return !demanded_ || guest.has_shown_life(); }

  // For how long it has been woken in vain, as of the last check.
  Duration silent_for() const { return silent_for_; }
  // When it was woken, if that is more than a moment ago and it has not answered.
  std::optional<Instant> silent_since(const Execution& guest, Instant now) const {
    if (!woken_ || now - asked_at_ < 2 * kTickInterval || guest.has_shown_life()) return {};
    return asked_at_;
  }
  Instant alive_at() const { return alive_at_; }  // The latest at which it surely was.

 private:
  void begin(Execution& guest, Instant now) {
    guest.ask_for_life(/*wake=*/false);
    asked_at_ = now;
    silent_for_ = {};
    woken_ = demanded_ = false;
  }
  void wake(Execution& guest, Instant now) {
    guest.ask_for_life(/*wake=*/true);
    asked_at_ = now;
    silent_for_ = {};
    woken_ = true;
  }

  Instant checked_at_{};
  Instant asked_at_{};
  Instant alive_at_{};
  Duration silent_for_{};
  bool woken_ = false;
  bool demanded_ = false;
};

}  // namespace caravan
