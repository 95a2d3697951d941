#pragma once

#include <memory>

#include "hypervisor/hypervisor.h"
#include "hypervisor/simulated/lending.h"
#include "hypervisor/simulated/memory.h"
#include "hypervisor/simulated/output.h"

namespace caravan {

// The agent's side of one simulated guest: the boundary's interfaces, over the guest's region.
class SimulatedGuest final : public GuestInstance {
 public:
  // Takes over the references in the region's page table.
  SimulatedGuest(Hypervisor& host, GuestRegion region);

  // Takes over a guest that an earlier agent left in this host's arena. Null if it is gone.
  static std::shared_ptr<Vm> adopt(Hypervisor& host, GuestRegion region);
  // The part of that which counts its references to frames.
  static void recover(FrameStore& store, const GuestRegion& region);
  // The VM must be a SimulatedBackend's.
  static SimulatedGuest& of(const Vm& vm) { return dynamic_cast<SimulatedGuest&>(vm.instance()); }

  const GuestRegion& region() const { return region_; }
  void attach(std::unique_ptr<GuestProcess> process);

  Metadata& metadata() override { return AgentArea::of(region_).metadata; }
  Provenance& provenance() override { return AgentArea::of(region_).provenance; }
  SimulatedExecution& execution() override { return execution_; }
  GuestMemory& memory() override { return memory_; }
  AddressSpace& frames() override { return memory_.address_space(); }
  Output& output() override { return output_; }
  Lending* lending() override { return &lending_; }

 private:
  const GuestRegion region_;
  SimulatedExecution execution_;
  SimulatedMemory memory_;
  SimulatedOutput output_;
  SimulatedLending lending_;
};

}  // namespace caravan
