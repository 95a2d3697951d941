#pragma once

#include "hypervisor/process/backend.h"

namespace caravan {

// A small process that runs a synthetic workload through its page table, straight in the arena.
// A mortal one is for tests: like a real guest, it counts as lost once its process has died.
const GuestKind& simulated_kind(bool mortal = false);

// For a host that has no other kind.
class SimulatedBackend : public ProcessBackend {
 public:
  SimulatedBackend() : ProcessBackend({&simulated_kind()}) {}
};

}  // namespace caravan
