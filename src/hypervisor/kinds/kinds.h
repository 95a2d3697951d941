#pragma once

#include <string>

#include "hypervisor/disk/base.h"
#include "hypervisor/process/backend.h"

namespace caravan {

// Every kind of guest that an agent runs. Those that have a network card join this Linux bridge.
GuestKinds all_kinds(const std::string& bridge);

// The disk that belongs to a template which ends with this page.
std::optional<disk::Base> base_named_by(PageView last_page);

}  // namespace caravan
