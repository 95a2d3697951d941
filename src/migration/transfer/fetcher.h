#pragma once

#include <vector>

#include "base/meters.h"
#include "base/mutex.h"
#include "migration/transfer/group.h"

namespace caravan {

// The absent pages that lent guests are waiting for. However many guests fault on one shared frame,
// it is asked for once. All but `any_landed` need the host's lock.
class Fetcher {
 public:
  explicit Fetcher(const Group& group) : group_(group) {}

  void wait(GuestIndex guest, PageNumber page, Instant now);
  bool has_requests() const;
  wire::Fetch take_requests();

  bool any_landed() const;
  // Call it after pages have landed. Returns the guests that waited for them.
  std::vector<GuestIndex> landed(Instant now);
  // The guest waits for nothing any more, so nothing more is asked for on its behalf.
  void forget(GuestIndex guest);

  std::optional<Instant> waiting_since(GuestIndex guest) const;
  void tally(wire::Tally& tally) const;

 private:
  struct Waiter {
    GuestIndex guest;
    PageNumber page;
    FrameId identity;
    Instant since;
    bool covered;  // Its frame has been asked for.
  };

  const Group& group_;
  mutable Mutex mutex_;          // For `any_landed`, and so to add or remove a waiter.
  std::vector<Waiter> waiters_;  // Few, since a guest stops at its fault.
  uint64_t faults_ = 0;
  uint64_t requests_ = 0;
  Histogram latency_;
};

}  // namespace caravan
