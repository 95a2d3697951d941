#pragma once

// Drains a host that has a deadline. It finds each VM a neighbour, and another if that one refuses
// or fails. A migration that has started goes on without the caller, but nothing then replaces it.

#include <functional>
#include <string>

#include "control/fleet/deadline_facts.h"
#include "control/fleet/deadline_status.h"
#include "control/fleet/drain.h"

namespace caravan {

struct DeadlineOrder {
  DrainOrder drain;  // Its options have the deadline.
  Instant ordered_at;
  bool detach = false;  // Return once it is known which VMs will be in time.
  Warn warn;
  // It is called for one status at a time, but from any thread.
  std::function<void(const DeadlineStatus&)> on_status;
};

Result<DeadlineStatus> drain_by_deadline(const Client& client, const DeadlineOrder& order);

}  // namespace caravan
