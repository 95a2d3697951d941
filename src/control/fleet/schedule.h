#pragma once

// Which hosts of a roll go next, and where to. It does no I/O.
//
// Hosts move in chains: a spare is serviced first, takes a full host's VMs, and that host is the
// next spare. So a site has as many drains at once as it has spares, and each VM moves once.

#include <string>
#include <vector>

#include "control/fleet/roll.h"

namespace caravan {

struct Turn {
  std::string host;
  // Empty if the host has no VMs, or if its figures suggest that they fit nowhere and waiting
  // cannot help. Then a survey will tell.
  std::string destination;
};

// No two turns, earlier ones included, share a host or a destination.
std::vector<Turn> next_turns(const api::Roll& roll, const Fleet& fleet, int64_t now_ms);

}  // namespace caravan
