#pragma once

#include "sim/dice.h"

namespace caravan::sim {

// From now on, and in this whole process, planners answer at random: which guests are due, which
// are recalled, whether they are lent, how much they may write and which pages go next. Policy may
// cost time, so every promise must still hold.
//
// The dice decide how often the real planner is asked instead, and which way each answer leans. The
// linker routes the calls through here.
void plant_random_planner(Dice& dice);

}  // namespace caravan::sim
