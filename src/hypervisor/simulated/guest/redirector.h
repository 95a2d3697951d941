#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/socket.h"
#include "hypervisor/simulated/guest/commands.h"

namespace caravan {

// The slot of a key in a Redis Cluster.
uint16_t slot_of(std::string_view key);

// Answers one connection at an old address.
//
// A cluster client that is told its key's slot learns no other, and loses those when this address
// closes. So MOVED names slot 0, and the client comes back until it asks for the whole layout. This
// helps those that keep coming back with the same request.
class Redirector {
 public:
  void note(const Request& request) { has_layout_ |= ends_discovery(request); }
  // As `redirect`. A request is `alone` if it is no part of a pipeline.
  Reply answer(const Request& request, bool alone, Endpoint address);

 private:
  bool has_layout_ = false;
  std::vector<std::string> last_request_;
  int times_ = 0;  // That has come alone, in a row.
};

}  // namespace caravan
