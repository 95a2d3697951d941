#pragma once

#include "agent/host/migrations.h"

namespace caravan {

// For a host that is shutting down. It takes no more VMs, lets its migrations end, and moves what
// it can to its neighbours. It gives up on those two when `limit` has passed, or the registry is
// away. It releases the lock.
void depart(Host& host, Migrations& migrations, Duration limit) REQUIRES(host_lock);

}  // namespace caravan
