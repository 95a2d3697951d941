#pragma once

// Holds a host's cap against the memory that its agent may use. Frames take memory only as they are
// written, so a cap that is too high would show only when the kernel killed VMs.

#include <memory>

#include "agent/daemon/agent.h"
#include "hypervisor/memory/frame_store.h"

namespace caravan {

// Takes over the arena that an earlier agent left, or else makes one. That is INVALID_ARGUMENT if
// the cap cannot be kept.
Result<std::unique_ptr<FrameStore>> open_store(const AgentOptions& options,
                                               std::optional<Arena> left);

// Guests wait for an agent, so one that has adopted some lowers such a cap, and goes on.
void fit_cap(const AgentOptions& options, FrameStore& store);

}  // namespace caravan
