#pragma once

// What a drain says at its end.

#include <map>

#include "cli/move.h"
#include "control/placement/order.h"
#include "control/roll/cordon.h"

namespace caravan {

// If all its VMs have moved, this asks whether the host may be switched off. `before` is the cordon
// that the order found.
Report report_drain(const Client& client, const AgentClient& agent, const Wish& wish,
                    const GivenOrder& given, Cordon before, const MoveFlags& flags);

// Of several hosts, by name.
Report report_drains(std::map<std::string, Result<Report>> reports, bool dry_run);

}  // namespace caravan
