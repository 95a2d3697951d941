#pragma once

#include "agent/drain/drains.h"

namespace caravan {

// Drains a host that is going down, as `drain --to-disk --deadline` does, and returns when that is
// over. It leaves no cordon. Whatever it has neither moved nor saved is left to the caller. Call it
// without the lock.
void drain_before_shutdown(Host& host, Drains& drains, Duration deadline, Drain::Listener on_leg);

}  // namespace caravan
