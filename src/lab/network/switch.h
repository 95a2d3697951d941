#pragma once

// A network for the QEMU guests of one machine, for a user who may not make a bridge.
//
//   keepers ◀── frames ──▶ switch ◀──▶ gateway ◀── TCP ──▶ clients
//
// It outlasts a guest's moves, and so do the connections that pass through it.

#include <filesystem>

#include "base/socket.h"

namespace caravan {

// Serves two sockets in the folder, for as long as this process lives.
Status run_switch(const std::filesystem::path& folder);

// Each connection to this is a port, and each message an Ethernet frame.
inline std::filesystem::path switch_socket(const std::filesystem::path& folder) {
  return folder / "frames";
}

// Asks the switch in that folder for a Gateway::forward.
Result<Endpoint> forward_port(const std::filesystem::path& folder, Endpoint local, Endpoint guest);

}  // namespace caravan
