#pragma once

#include <memory>

#include "hypervisor/hypervisor.h"
#include "hypervisor/process/agent_area.h"
#include "hypervisor/process/memory.h"

namespace caravan {

// The agent's side of a guest that a process executes: the boundary's interfaces, over the region
// that the two share. It takes over the references in the region's page table.
class ProcessGuest : public GuestInstance {
 public:
  // Counts the references to frames of a guest that an earlier agent left.
  static void recover(FrameStore& store, const GuestRegion& region);
  // The VM must be a ProcessBackend's.
  static ProcessGuest& of(const Vm& vm) { return dynamic_cast<ProcessGuest&>(vm.instance()); }

  const GuestRegion& region() const { return *region_; }
  void attach(std::unique_ptr<GuestProcess> process);
  // The host's address may have changed. A guest of 0.1.0 stays where it is.
  void listen_at(Endpoint address);

  Metadata& metadata() final { return AgentArea::of(*region_).metadata; }
  Provenance& provenance() final { return AgentArea::of(*region_).provenance; }
  ProcessExecution& execution() override = 0;
  ArenaMemory& memory() override = 0;
  AddressSpace& frames() final { return memory().address_space(); }

 protected:
  explicit ProcessGuest(GuestRegion region)
      : region_(std::make_shared<const GuestRegion>(std::move(region))) {}

  const std::shared_ptr<const GuestRegion> region_;
};

}  // namespace caravan
