#pragma once

#include <memory>

#include "hypervisor/hypervisor.h"
#include "hypervisor/process/lending.h"
#include "hypervisor/process/memory.h"
#include "hypervisor/process/output.h"

namespace caravan {

// The agent's side of one simulated guest: the boundary's interfaces, over the guest's region.
class ProcessGuest final : public GuestInstance {
 public:
  // Takes over the references in the region's page table.
  ProcessGuest(Hypervisor& host, GuestRegion region);

  // Counts the references to frames of a guest that an earlier agent left.
  static void recover(FrameStore& store, const GuestRegion& region);
  // The VM must be a ProcessBackend's.
  static ProcessGuest& of(const Vm& vm) { return dynamic_cast<ProcessGuest&>(vm.instance()); }

  const GuestRegion& region() const { return region_; }
  void attach(std::unique_ptr<GuestProcess> process);
  // The host's address may have changed. A guest of 0.1.0 stays where it is.
  void listen_at(Endpoint address);

  Metadata& metadata() override { return AgentArea::of(region_).metadata; }
  Provenance& provenance() override { return AgentArea::of(region_).provenance; }
  ProcessExecution& execution() override { return execution_; }
  GuestMemory& memory() override { return memory_; }
  AddressSpace& frames() override { return memory_.address_space(); }
  Output& output() override { return output_; }
  // A guest that an earlier release started has no queue for its requests.
  Lending* lending() override { return region_.queue() != nullptr ? &lending_ : nullptr; }

 private:
  const GuestRegion region_;
  ProcessExecution execution_;
  ArenaMemory memory_;
  ProcessOutput output_;
  RedoLending lending_;
};

}  // namespace caravan
