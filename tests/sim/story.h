#pragma once

#include "sim/world.h"

namespace caravan::sim {

// Makes up a cluster, its guests and their clients, an operator's day and its faults, all by the
// world's dice, and plays that to its end.
void play_story(World& world);

}  // namespace caravan::sim
