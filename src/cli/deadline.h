#pragma once

#include "cli/move.h"
#include "control/fleet/drain.h"

namespace caravan {

// Moves the VMs of `caravan drain --deadline`, and tells which are in time as it goes.
Result<Report> move_by_deadline(const Client& client, const MoveFlags& flags,
                                const GivenUp& given_up, Instant ordered_at);

}  // namespace caravan
