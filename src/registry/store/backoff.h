#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/random.h"

namespace caravan {

// Waits that double up to a limit. Each is drawn from its upper half, so that callers who failed
// together do not come back together.
class Backoff {
 public:
  Backoff(Duration first, Duration most) : first_(first), most_(most) {}

  Duration next(uint64_t seed = fresh_seed()) {
    const Duration half = std::exchange(wait_, std::min(2 * wait_, most_)) / 2;
    return half + Duration(to_range(seed, half.count()));
  }
  void reset() { wait_ = first_; }

 private:
  const Duration first_;
  const Duration most_;
  Duration wait_ = first_;
};

}  // namespace caravan
