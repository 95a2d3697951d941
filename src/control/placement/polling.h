#pragma once

#include <algorithm>
#include <thread>

#include "base/clock.h"

namespace caravan {

// Looks often at first, since most waits are short.
class Poll {
 public:
  void pause() {
    std::this_thread::sleep_for(interval_);
    interval_ = std::min<Duration>(interval_ * 3 / 2, 1s);
  }

 private:
  Duration interval_ = 10ms;
};

}  // namespace caravan
