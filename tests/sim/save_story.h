#pragma once

#include "sim/world.h"

namespace caravan::sim {

// One seed's life of a host that saves and resumes its VMs, while its agent, its power, its disk
// and etcd fail. The oracle holds each guest that runs against its twin, its clients and its epoch,
// so a save that is stale, torn or resumed twice is a violation. So is one that is lost.
void play_save_story(World& world);

}  // namespace caravan::sim
