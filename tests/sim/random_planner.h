#pragma once

#include "migration/policy/planner.h"
#include "sim/dice.h"

namespace caravan::sim {

// From now on, and in this whole process, planners answer at random: which guests are due, which
// are recalled, whether they are lent, how much they may write and which pages go next. Policy may
// cost time, so every promise must still hold.
//
// The dice decide how often the real planner is asked instead, and which way each answer leans.
void plant_random_planner(Dice& dice);

// The real one, until that has been called.
std::unique_ptr<policy::Planner> make_planner(policy::Mode mode, bool commit_each);

// Whether the real one is to choose messages ahead of the streams. By itself it does that only on a
// link which no simulated guest is large enough to fill.
void make_planners_eager(bool yes);

}  // namespace caravan::sim
