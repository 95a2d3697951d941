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
  struct Path {
    double pages_per_s = 0;  // Of the way here, from which the way back is guessed.
    uint64_t bandwidth_bits_per_s = 0;
    Duration round_trip{};
  };
  // What is known as a checkpoint is taken.
  struct Sample {
    Duration wait_in_line{};
    Duration round_trip{};
    bool guests_slowed = false;
  };

  Credit(const Path& path, Duration max_stall);

  // The way back may be slower than the way here, or busy. Then checkpoints have to wait in line
  // for it, and the credit shrinks. Delay anywhere else is no reason to slow the guests, and nor is
  // a line that clears by itself, as after a lost packet. So it goes by the shortest wait in a
  // round trip.
  void adapt(const Sample& sample, Instant now);

  double pages() const { return pages_; }
  // What each of so many guests may owe, while they owe `debt` in all, if no checkpoint may be
  // larger than `checkpoint_pages`.
  uint64_t allowance(size_t guests, uint64_t debt, uint32_t checkpoint_pages) const;

 private:
  Duration longest_line_;
  double pages_;
  double least_pages_;
  Instant adapted_at_{};
  Duration shortest_wait_ = Duration::max();  // Since then.
};

}  // namespace caravan::policy
