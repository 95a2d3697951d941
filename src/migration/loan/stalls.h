#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/per_guest.h"
#include "migration/protocol/timing.h"
#include "proto/model.pb.h"
#include "proto/wire.pb.h"

namespace caravan {

// Each guest's longest stop in the whole migration, one that is still going on included.
//
// This host times the stop from the pause until the guest is known to run on the destination, and
// the wait of each request. The destination says when the guest could have taken none (waits.h).
// A lent guest answers nobody without this host, so what the destination has not accounted for was
// a stop. But one with leave may have moved and run on unheard, and then the figure is not known.
class Stalls {
 public:
  explicit Stalls(size_t guests) : guests_(guests) {}

  void pause(GuestIndex guest, Instant now);
  void hand_over(GuestIndex guest, uint32_t loan, Instant now);
  void run_there(GuestIndex guest, Instant now);
  // A request has waited since then, at least until now.
  void wait(GuestIndex guest, Instant since, Instant now);
  // It is known to run for good on one host or the other.
  void settle(GuestIndex guest, Instant now);
  // It would not have run anyway.
  void leave_out(GuestIndex guest) { guests_[guest].left_out = true; }

  // Each heartbeat shows a little more exactly how the destination's clock stands to this one.
  void hear(const wire::Heartbeat& heartbeat, Instant now, Duration round_trip);
  // A heartbeat has the news of every guest, so it is also news of those that it leaves out.
  void hear(const wire::Waits& waits, bool of_all, Instant now);

  // While guests are `on_lease`, it can wait for the destination to say how they have fared.
  void describe(api::Migration& status, Instant now, bool on_lease,
                absl::FunctionRef<bool(GuestIndex)> may_run_there) const;

 private:
  // From one pause on.
  struct Trip {
    Instant paused_at;
    uint32_t loan = 0;
    Instant handed_at{};
    std::optional<Instant> running_at;     // When that was heard.
    std::optional<Instant> waiting_since;  // There, at the last news.
    bool accounted_for = false;
    std::optional<Instant> settled_at;
    // As it was then. The clocks drift apart, and news of this trip may come much later.
    std::optional<Duration> clock_offset;

    Instant start_of(Instant wait_since) const {
      return wait_since <= running_at.value_or(handed_at) + kTickInterval
                 ? std::min(paused_at, wait_since)
                 : wait_since;
    }
  };
  struct Guest {
    std::optional<Trip> trip;
    Duration longest{};
    bool left_out = false;
  };
  struct Range {
    Duration least{};
    Duration most{};
  };

  Range longest(const Guest& guest, Instant now) const;

  PerGuest<Guest> guests_;
  std::optional<Duration> clock_offset_;  // This clock less the destination's.
  Instant news_at_{};                     // When the last heartbeat was sent.
};

}  // namespace caravan
