#pragma once

#include <string>

#include "hypervisor/qemu/keeper/guest_agent.h"
#include "hypervisor/qemu/keeper/shell.h"

namespace caravan::qemu {

// Makes a copy of a template or a parent a machine of its own, on its disk too, and then runs
// `init`. Gives its first address, or zero.
Result<Endpoint> give_identity(GuestAgent& agent, const std::string& name, Mac mac,
                               const std::string& init);

}  // namespace caravan::qemu
