#pragma once

#include <cstdint>

#include "base/clock.h"

namespace caravan::policy {

// How much lent guests may write ahead of the way back.
//
// A reply waits for every page that is ahead of its checkpoint, so the stall is bounded by bounding
// the *debt*: pages that were written and are not acknowledged yet. All guests draw on one credit
// line, and each may owe a fixed part of what is left of it. That is how a switch shares its buffer
// among ports: a lone writer may take much, and many writers get equal shares.
class Credit {
 public:
  // What is known as a checkpoint is taken.
  struct Sample {
    Duration wait_in_line{};
    Duration round_trip{};
    bool guests_slowed = false;
  };

  explicit Credit(Duration max_stall) : max_stall_(max_stall) {}

  void set_max_stall(Duration max_stall) { max_stall_ = max_stall; }
  // The credit is what the way back carries in a certain time, so it follows the source's measure.
  void set_path(double pages_per_s, Duration round_trip);

  // That time shrinks while checkpoints have to wait in line
  // for the way back. Delay anywhere else is no reason to slow the guests, and nor is
  // a line that clears by itself, as after a lost packet. So it goes by the shortest wait in a
  // round trip.
  void adapt(const Sample& sample, Instant now);

  double pages() const;
  // What each of so many guests may owe, while they owe `debt` in all, if no checkpoint may be
  // larger than `checkpoint_pages`.
  uint64_t allowance(size_t guests, uint64_t debt, uint32_t checkpoint_pages) const;

 private:
  Duration max_stall_;
  double usual_pages_ = 0;
  double scale_ = 1;
  Instant adapted_at_{};
  Duration shortest_wait_ = Duration::max();  // Since then.
};

}  // namespace caravan::policy
