#pragma once

#include "sim/world.h"

namespace caravan::sim {

// What must hold once the faults and the clients have stopped. Everything settles, with an
// operator's help only for a quarantine; each VM lives where etcd says, unless faults destroyed its
// last copy; each has the right memory and makes progress; and when all is deleted, no host has a
// frame.
void check_ending(World& world);

}  // namespace caravan::sim
