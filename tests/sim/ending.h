#pragma once

#include "sim/world.h"

namespace caravan::sim {

// What must hold once the faults and the clients have stopped. Everything settles, with no help but
// an operator's reclaim; each VM lives where etcd says, or was killed there; each has the right
// memory and makes progress; and when all is deleted, no host has a frame left.
void check_ending(World& world);

}  // namespace caravan::sim
