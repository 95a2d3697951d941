#pragma once

#include "cli/command.h"
#include "control/client/client.h"

namespace caravan {

// If a migration has left its destination short of room for growth, or would, this warns and adds
// the host to the report's `tight_fits`. It does not need etcd, which may be away by now.
void note_tight_fit(const Client& client, const api::Host& destination,
                    const api::Migration& status, Report& report);

}  // namespace caravan
