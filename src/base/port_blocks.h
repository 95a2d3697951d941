#pragma once

#include <functional>
#include <set>

namespace caravan {

// Runs of consecutive ports on one IP address, each known by its first port.
struct PortBlocks {
  // Is shown the blocks that are not an agent's to take, and gives all that it is to hold.
  using Choice = std::function<PortBlocks(const PortBlocks& others)>;

  std::set<int> first_ports;
  int latest = 0;  // The block that anybody took last, or 0 if that is not known.
};

}  // namespace caravan
