#pragma once

#include <algorithm>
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
    if (std::exchange(steps_, steps) != steps) stepped_at_ = now;
    if (now - stepped_at_ > kSlowestWrite)
      dirty_limit = std::max(dirty_limit, vm.memory().pages_dirtied() + 1);
    vm.execution().set_dirty_limit(dirty_limit);
  }

 private:
  uint64_t steps_ = 0;
  Instant stepped_at_{};
};

}  // namespace caravan
