#pragma once

// A guest's address in a message that has the fields `address` and `ipv6`.

#include <string>

#include "base/endpoint.h"

namespace caravan {

inline void put_address(auto& guest, Endpoint address) {
  guest.set_address(address.pack());
  guest.set_ipv6(std::string(address.ipv6()));
}

inline Endpoint address_in(const auto& guest) {
  return Endpoint::unpack(guest.address(), guest.ipv6());
}

}  // namespace caravan
