#pragma once

#include <atomic>
#include <string>

#include "hypervisor/qemu/keeper/qemu.h"

namespace caravan::qemu {

// Returns once a guest that boots is fit to be frozen. Its console must have printed `ready_on`,
// unless that is empty. One that has a guest agent must also be done with cloud-init. It gives up
// when another boot has `beaten` this one.
Status await_ready(const Qemu& qemu, const std::string& ready_on, const std::atomic<bool>& beaten);

}  // namespace caravan::qemu
