#pragma once

// What a keeper types at the shell of a new VM, and how it reads the answers.

#include <string>
#include <string_view>

#include "base/socket.h"
#include "hypervisor/qemu/keeper/port.h"

namespace caravan::qemu {

// Gives the VM this MAC, the time, and randomness of its own.
std::string renewal(Mac mac);
bool renewed(std::string_view printed);

inline constexpr std::string_view kAddressQuery = "ip -4 addr show scope global";
Endpoint address_in(std::string_view printed);  // The first, with port 0. Zero if there is none.

}  // namespace caravan::qemu
