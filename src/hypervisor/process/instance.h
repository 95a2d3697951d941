#pragma once

#include <memory>

#include "hypervisor/hypervisor.h"
#include "hypervisor/process/lending.h"
#include "hypervisor/process/memory.h"
#include "hypervisor/process/output.h"

namespace caravan {

// The agent's side of a guest that a process executes: the boundary's interfaces, over the region
// that the two share. It takes over the references in the region's page table.
class ProcessGuest : public GuestInstance {
 public:
  // The VM must be a ProcessBackend's.
  static ProcessGuest& of(const Vm& vm) { return dynamic_cast<ProcessGuest&>(vm.instance()); }

  const GuestRegion& region() const { return *region_; }
  void attach(std::unique_ptr<GuestProcess> process) {
    AgentArea::of(*region_).address = process->address().pack();
    execution().attach(std::move(process));
  }

  Metadata& metadata() final { return AgentArea::of(*region_).metadata; }
  ProcessExecution& execution() override = 0;
  ArenaMemory& memory() override = 0;
  AddressSpace& frames() final { return memory().address_space(); }
  RedoLending* lending() override = 0;

 protected:
  explicit ProcessGuest(GuestRegion region)
      : region_(std::make_shared<const GuestRegion>(std::move(region))) {}

  const std::shared_ptr<const GuestRegion> region_;
};

}  // namespace caravan
