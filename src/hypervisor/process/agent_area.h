#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "hypervisor/lending.h"
#include "hypervisor/metadata.h"
#include "hypervisor/process/abi/guest_region.h"

namespace caravan {

// A checkpoint that is being applied. It counts once `pending` is set, and is safe to apply twice.
struct RedoLog {
  struct Page {
    PageNumber page;
    FrameId frame;
  };

  std::atomic<bool> pending;
  uint32_t count;
  CpuState cpu;
  std::array<Page, Lending::kMaxCheckpointPages> pages;
};

// What the agent keeps in a guest's region, so that its successor can carry on if it is killed.
struct AgentArea {
  static AgentArea& of(const GuestRegion& region) {
    return *reinterpret_cast<AgentArea*>(region.agent_area().data());
  }

  // Of the guest's port. A region that 0.1.0 made has only `address`.
  static Endpoint address_of(const GuestRegion& region) {
    const Endpoint latest = region.control().listens_at.load();
    return latest != Endpoint() ? latest : Endpoint::unpack(of(region).address);
  }

  Metadata metadata;
  uint64_t address;  // A packed Endpoint.
  RedoLog redo;
  Provenance provenance;
};

static_assert(sizeof(AgentArea) <= GuestRegion::kAgentAreaBytes);

}  // namespace caravan
