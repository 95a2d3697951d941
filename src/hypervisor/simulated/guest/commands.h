#pragma once

// What a guest does for its clients: "A VM's port" in docs/api.md.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>

#include "base/socket.h"
#include "hypervisor/simulated/guest/mmu.h"
#include "hypervisor/simulated/guest/request_parser.h"

namespace caravan {

struct Reply {
  std::string bytes;
  bool last = false;       // Close the connection after it.
  bool stateless = false;  // It would be the same whatever the guest had done.
};

// A request that faults has changed nothing, and is to be executed again.
using ReplyOrFault = std::variant<Reply, Fault>;

// `address` is the guest's own.
ReplyOrFault execute(const Request& request, Mmu& memory, Endpoint address);

// The client page that it would write to, if any.
std::optional<uint32_t> page_written_by(const Request& request);

// The reply of a guest that is now at `address`. Nothing is executed.
Reply redirect(const Request& request, Endpoint address);
// What that is for any request whose reply is not stateless.
std::string redirection(Endpoint address);

}  // namespace caravan
