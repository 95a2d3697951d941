#pragma once

// What a migration's protocol asks of the registry. Nothing is decided here.

#include "agent/host/host.h"
#include "migration/protocol/protocol.h"

namespace caravan {

// Makes one attempt, without the lock. `whole` is the migration's record, and the request knows
// its guests by their places in `terms`.
Result<protocol::Event> answer(const protocol::Request& request, Host& host,
                               const records::Migration& whole, const protocol::Terms& terms);

}  // namespace caravan
