#pragma once

#include "agent/migrations/migrations.h"
#include "agent/saves/saves.h"

namespace caravan {

// The one answer to whether this machine may be switched off. Call it without the lock. See
// journal/switching-off.md. VMs in `saves` may stay, if those are given.
api::Emptiness check_empty(Host& host, const Migrations& migrations, const Saves* saves);

// FAILED_PRECONDITION unless the host has a cordon that only an operator can lift.
Status check_lasting_cordon(Host& host);

}  // namespace caravan
