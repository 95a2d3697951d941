#pragma once

// What a drain with a deadline does about its host's other migrations.

#include <vector>

#include "control/fleet/deadline_facts.h"

namespace caravan {

struct Takeover {
  std::vector<api::Migration> adopted;  // They go on, at the order's bandwidth.
  bool cancelled_any = false;           // Then `facts` no longer hold.
};

// One that has a deadline is adopted, and so is any other that will end well in time. The rest are
// cancelled, since they know no priorities and may lose all that they have.
Result<Takeover> take_over(const Client& client, const DrainOrder& order,
                           const DeadlineFacts& facts, Instant ordered_at, const Warn& warn);

// For an adopted migration that has no deadline: its VMs are all in time, or all late.
void add_forecast(api::Migration& status, double seconds_to_deadline);

// After its source has restarted, a migration's destination takes a moment to free its frames.
void await_release(const Client& client, const api::Migration& ended);

}  // namespace caravan
