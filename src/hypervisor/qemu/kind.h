#pragma once

#include <memory>
#include <string>

#include "hypervisor/process/backend.h"

namespace caravan::qemu {

// Stock QEMU with a real operating system in it. The agent's process for it is its *keeper*, which
// starts QEMU and stands between that and everything else (keeper/keeper.h).
//
// Its network card joins this Linux bridge. With none, it is plugged into nothing.
std::shared_ptr<const GuestKind> kind(std::string bridge);

}  // namespace caravan::qemu
