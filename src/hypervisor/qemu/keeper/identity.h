#pragma once

#include <string>

#include "hypervisor/qemu/keeper/guest_agent.h"
#include "hypervisor/qemu/keeper/qemu.h"
#include "hypervisor/qemu/keeper/shell.h"

namespace caravan::qemu {

// Makes a copy of a template or a parent a machine of its own, on its disk too, and then runs
// `init`. Gives its first address, or zero.
Result<Endpoint> give_identity(GuestAgent& agent, const std::string& name, Mac mac,
                               const std::string& init);

// The same for one that has only a shell on its console. Gives its MAC.
Result<Mac> give_identity(Shell& shell, Qemu& qemu, bool is_fork, const std::string& init,
                          std::string_view ready_on);

}  // namespace caravan::qemu
