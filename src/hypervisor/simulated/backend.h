#pragma once

#include "hypervisor/process/backend.h"

namespace caravan {

// A small process that runs a synthetic workload through its page table, straight in the arena.
std::shared_ptr<const GuestKind> simulated_kind();

// For a host that has no other kind.
class SimulatedBackend : public ProcessBackend {
 public:
  SimulatedBackend() : ProcessBackend({simulated_kind()}) {}
};

}  // namespace caravan
