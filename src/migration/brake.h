#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "hypervisor/vm.h"
#include "migration/protocol/timing.h"

namespace caravan {

// Limits the pages that one guest may dirty. Whatever the policy asks for, and however much of that
// the guest's clients use up, it never keeps the guest standing for longer than P10 allows.
class Brake {
 public:
  void set(const Vm& vm, uint64_t dirty_limit, Instant now) {
    const uint64_t steps = vm.execution().steps();
    if (std::exchange(steps_, steps) != steps || !stepped_at_) {
      stepped_at_ = now;
      eased_at_.reset();
    }
    if (eased_at_ || now - *stepped_at_ > kSlowestWrite)
      dirty_limit = std::max(dirty_limit, vm.memory().pages_dirtied() + 1);
    vm.execution().set_dirty_limit(dirty_limit);
  }

  // Call it before the guest is stopped for a handover, whose deadline does not allow for time at
  // the brake. It lets a guest that is standing take a step first, if that has any to take.
  bool lets_go(const Vm& vm, Instant now) {
    if (!stepped_at_ || vm.execution().steps() != steps_ || now - *stepped_at_ < kMoment)
      return true;
    const Instant eased_at = eased_at_.emplace(eased_at_.value_or(now));
    set(vm, vm.execution().dirty_limit(), now);
    return now - eased_at > kMoment;
  }

 private:
  static constexpr Duration kMoment = kLeaseSlack / 2;

  uint64_t steps_ = 0;
  std::optional<Instant> stepped_at_;
  std::optional<Instant> eased_at_;
};

}  // namespace caravan
