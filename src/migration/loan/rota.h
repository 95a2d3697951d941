#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "base/ids.h"

namespace caravan {

// Goes round a list of guests, a few at a time, so that what is done at every message costs no more
// in a crowd than in a small group. The list may change between calls.
class Rota {
 public:
  static constexpr size_t kAtOnce = 64;

  std::vector<GuestIndex> next(std::span<const GuestIndex> guests) {
    if (next_ >= guests.size()) next_ = 0;
    const auto some = guests.subspan(next_, std::min(kAtOnce, guests.size() - next_));
    next_ = some.end() == guests.end() ? 0 : next_ + some.size();
    return {some.begin(), some.end()};
  }

 private:
  size_t next_ = 0;
};

}  // namespace caravan
