#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "base/meters.h"
#include "migration/transfer/group.h"

namespace caravan {

// The absent frames that lent guests are waiting for. However many guests fault on one frame, it is
// asked for once.
class Fetcher {
 public:
  void wait(GuestIndex guest, PageNumber page, FrameId frame, Instant now);
  bool has_requests() const { return !unsent_.pages().empty(); }
  wire::Fetch take_requests() { return std::exchange(unsent_, {}); }

  // Returns the guests that waited for these frames.
  std::vector<GuestIndex> landed(std::span<const FrameId> frames, Instant now);
  void tally(wire::Tally& tally) const;

 private:
  struct Waiter {
    GuestIndex guest;
    Instant since;
  };

  std::unordered_map<FrameId, std::vector<Waiter>> waiters_;
  wire::Fetch unsent_;
  uint64_t faults_ = 0;
  uint64_t requests_ = 0;
  Histogram latency_;
};

}  // namespace caravan
