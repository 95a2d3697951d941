#pragma once

#include <memory>
#include <optional>
#include <string>

#include "hypervisor/disk/base.h"
#include "hypervisor/process/backend.h"

namespace caravan::qemu {

// Stock QEMU with a real operating system in it. The agent's process for it is its *keeper*, which
// starts QEMU and stands between that and everything else (keeper/keeper.h).
//
// Its network card joins this Linux bridge. With none, it is plugged into nothing.
std::shared_ptr<const GuestKind> kind(std::string bridge);

// The base of the disk that a template which ends with this page boots from, if any.
std::optional<disk::Base> base_named_by(PageView last_page);

}  // namespace caravan::qemu
