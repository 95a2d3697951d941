#pragma once

#include <atomic>
#include <string>

#include "hypervisor/qemu/keeper/qemu.h"

namespace caravan::qemu {

// Returns once the console of a guest that boots has printed `ready_on`. It gives up when another
// boot has `beaten` this one.
Status await_ready(const Qemu& qemu, const std::string& ready_on, const std::atomic<bool>& beaten);

}  // namespace caravan::qemu
