#pragma once

#include "agent/migrations/migrations.h"
#include "agent/saves/saves.h"

namespace caravan {

// Ends the host's migrations, and saves all that they leave here. Call it without the lock.
void save_before_going_down(Migrations& migrations, Saves& saves);

}  // namespace caravan
