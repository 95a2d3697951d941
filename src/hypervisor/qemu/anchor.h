#pragma once

#include <thread>

#include "hypervisor/qemu/abi/annex.h"

namespace caravan::qemu {

// Keeps the memory of a stopped guest's QEMU, even if its keeper dies and takes QEMU along.
//
// It does for the agent what Qemu::hold does for the keeper. A thread has only one tracer, so the
// shim has a spare one for this. It lets go when it is destroyed, or the annex no longer names it.
class Anchor {
 public:
  // The annex must outlive it. It may find nothing to hold.
  explicit Anchor(const Annex& annex);

 private:
  std::jthread tracer_;  // The kernel ends a trace with the thread that began it.
};

}  // namespace caravan::qemu
