#pragma once

// Prepared copies in a simulated world. The oracle does not watch their links: it judges the drain
// that takes one, as it does any other.

#include <string>

#include "sim/world.h"

namespace caravan::sim {

// Returns its id.
Result<std::string> prepare(Machine& source, Machine& destination, const Names& excepted = {},
                            uint64_t bandwidth_bits_per_s = 0);
// As its source tells it. The state is UNKNOWN if that cannot.
api::Migration status_of(Machine& source, const std::string& id);
// How many frames the host keeps for others.
uint64_t prepared_frames(Machine& machine);
// One fault between the two hosts, by the dice. It is over when this returns.
void trouble_prepared(Machine& source, Machine& destination);
// Cancels them all, and holds their destinations to P5.
void end_prepared(World& world);

}  // namespace caravan::sim
