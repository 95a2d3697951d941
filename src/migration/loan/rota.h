#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/ids.h"

namespace caravan {

// Says which guests a tick looks at. A look at a guest's shared memory is several misses in the
// cache, with the host's lock held. So a tick looks at all of a small group, and at only a part of
// a crowd, where it costs no more.
class Rota {
 public:
  static constexpr size_t kAtOnce = 200;

  // Call it on every tick, with the number of guests that take turns.
  void advance(size_t guests) {
    ticks_in_round_ = std::max<size_t>(1, (guests + kAtOnce - 1) / kAtOnce);
    turn_ = (turn_ + 1) % ticks_in_round_;
  }
  bool is_turn_of(GuestIndex guest) const { return raw(guest) % ticks_in_round_ == turn_; }

 private:
  uint32_t ticks_in_round_ = 1;
  uint32_t turn_ = 0;
};

}  // namespace caravan
