#pragma once

#include <span>

#include "hypervisor/lines.h"
#include "hypervisor/process/abi/guest_region.h"

namespace caravan {

// A view of the lines that a lent guest has changed since its last checkpoint. It is the annex of a
// simulated guest. Pages share its slots, so it has one size for any guest, and may name more lines
// than have changed.
//
// Like the ReadSet, it belongs to the guest inside the gate, and otherwise to the agent.
class LineLog {
 public:
  static constexpr size_t kSlots = 2048;
  static constexpr size_t kBytes = kSlots * sizeof(Lines);

  // Only a guest that arrives can be borrowed, so a region without an annex never uses it.
  explicit LineLog(const GuestRegion& region)
      : slots_(reinterpret_cast<Lines*>(region.annex().data())) {}

  Lines& operator[](PageNumber page) const { return slots_[raw(page) % kSlots]; }

 private:
  Lines* slots_;
};

}  // namespace caravan
