#pragma once

// caravan drain --local.

#include "cli/move.h"
#include "control/client/local_client.h"

namespace caravan {

Result<Report> drain_locally(const LocalClient& agent, const MoveFlags& flags);
Result<Report> drain_locally(const Client& client, const MoveFlags& flags);

}  // namespace caravan
