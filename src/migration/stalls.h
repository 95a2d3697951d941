#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/per_guest.h"

namespace caravan {

// Each guest's longest stop in the whole migration, one that is still going on included.
class Stalls {
 public:
  explicit Stalls(size_t guests) : guests_(guests) {}

  // It has not run since then. Of several such times, the earliest counts.
  void stop(GuestIndex guest, Instant since) {
    std::optional<Instant>& stopped_at = guests_[guest].stopped_at;
    stopped_at = std::min(stopped_at.value_or(since), since);
  }
  void run(GuestIndex guest, Instant now) {
    if (guests_[guest].stopped_at) guests_[guest].ran_at = now;
    if (const auto since = std::exchange(guests_[guest].stopped_at, std::nullopt))
      note(guest, now - *since);
  }
  // Its last stop, which may be over, turns out to have begun as early as this.
  void backdate(GuestIndex guest, Instant since) {
    guests_[guest].stopped_at ? stop(guest, since) : note(guest, guests_[guest].ran_at - since);
  }
  // A stop that was measured elsewhere.
  void note(GuestIndex guest, Duration stop) {
    guests_[guest].longest = std::max(guests_[guest].longest, stop);
  }

  // Of the guests that have stopped at all, shortest first.
  std::vector<Duration> longest(Instant now) const {
    std::vector<Duration> stops;
    for (const Guest& guest : guests_) {
      const Duration stop = std::max(guest.longest, now - guest.stopped_at.value_or(now));
      if (stop > 0s) stops.push_back(stop);
    }
    std::ranges::sort(stops);
    return stops;
  }

 private:
  struct Guest {
    std::optional<Instant> stopped_at;
    Instant ran_at{};
    Duration longest{};
  };

  PerGuest<Guest> guests_;
};

}  // namespace caravan
