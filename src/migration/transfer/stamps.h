#pragma once

// Every message that changes the destination's copy has a stamp. A link may be lost with any of
// them on their way, and these two tables then tell which, so that nothing else is sent again.

#include <algorithm>
#include <cstdint>
#include <deque>
#include <set>
#include <utility>
#include <vector>

#include "proto/wire.pb.h"

namespace caravan {

// The source's: what each message said, until it is known to have landed.
template <typename Contents>
class StampsInFlight {
 public:
  uint32_t stamp(Contents contents) {
    in_flight_.push_back(std::move(contents));
    return settled_ + in_flight_.size();
  }

  uint32_t settled() const { return settled_; }
  void settle_up_to(uint32_t stamp) {
    for (; settled_ < stamp && !in_flight_.empty(); ++settled_) in_flight_.pop_front();
  }

  // Settles them all, and returns those that were lost.
  std::vector<Contents> take_lost(const wire::Resumed& resumed) {
    settle_up_to(resumed.stamps_settled());
    const std::set landed(resumed.later_stamps().begin(), resumed.later_stamps().end());
    std::vector<Contents> lost;
    for (Contents& contents : std::exchange(in_flight_, {})) {
      if (!landed.contains(++settled_)) lost.push_back(std::move(contents));
    }
    return lost;
  }

 private:
  uint32_t settled_ = 0;
  std::deque<Contents> in_flight_;
};

// The destination's. A gap stays until the source says that it knows of it.
class StampsLanded {
 public:
  // False if it is so far ahead of a gap that no honest source has sent it.
  [[nodiscard]] bool insert(uint32_t stamp) {
    constexpr size_t kMostAhead = 1'000'000;
    later_.insert(stamp);
    settle_up_to(settled_);
    return later_.size() <= kMostAhead;
  }

  uint32_t settled() const { return settled_; }
  void settle_up_to(uint32_t stamp) {
    settled_ = std::max(settled_, stamp);
    for (; !later_.empty() && *later_.begin() <= settled_ + 1; later_.erase(later_.begin()))
      settled_ = std::max(settled_, *later_.begin());
  }

  void describe(wire::Resumed& resumed) const {
    resumed.set_stamps_settled(settled_);
    resumed.mutable_later_stamps()->Add(later_.begin(), later_.end());
  }

 private:
  uint32_t settled_ = 0;
  std::set<uint32_t> later_;
};

}  // namespace caravan
