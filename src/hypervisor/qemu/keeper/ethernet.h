#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/socket.h"

namespace caravan::qemu {

// An Ethernet address, in the order of the wire from the lowest byte.
enum class Mac : uint64_t {};
Mac mac_from(uint64_t seed);
Mac fresh_mac();
std::string to_string(Mac mac);
Mac parse_mac(const std::string& text);  // Zero if it is none.

// These take a frame that has at least its header.
Mac destination_of(std::string_view frame);
Mac source_of(std::string_view frame);
std::string with_source(std::string frame, Mac source);
Endpoint ip_claimed_by(std::string_view frame);  // The default unless it is ARP.

// A request of reverse ARP, which nobody answers and every switch learns from.
std::string announcement_of(Mac mac);

// A new tap on that bridge. It lasts as long as the descriptor.
Result<Fd> plug_into(const std::string& bridge);

}  // namespace caravan::qemu
