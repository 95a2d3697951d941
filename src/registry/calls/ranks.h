#pragma once

// Which calls a member takes when it has too many. Commits come first, then signs of life, and then
// the rest. One that is not taken is told so at once, and holds no thread. Its caller asks again.

#include <atomic>
#include <memory>

#include "base/status.h"

namespace caravan {

inline constexpr const char* kBusy = "the registry is busy";

// Whether a heartbeat has failed at a member that works, and has counted it as a sign of life.
inline bool is_busy(const Status& status) {
  return absl::IsUnavailable(status) && status.message() == kBusy;
}

// Counts the calls of the lowest rank. Presence counts the heartbeats, and what the two leave of
// the server's threads is for the steps of commits and the renewals of leases. Thread-safe.
class LowestRank {
 public:
  static constexpr int kMostAtOnce = 320;

  struct Leave {
    void operator()(LowestRank* rank) const { --rank->calls_; }
  };
  using Place = std::unique_ptr<LowestRank, Leave>;

  Result<Place> enter() {
    Place place(this);
    if (++calls_ > kMostAtOnce) return Status(Code::kResourceExhausted, kBusy);
    return place;
  }

 private:
  std::atomic<int> calls_ = 0;
};

}  // namespace caravan
