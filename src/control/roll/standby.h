#pragma once

// When a process may take a roll over.

#include <atomic>
#include <memory>
#include <string>

#include "control/placement/lease.h"
#include "control/roll/roll_log.h"

namespace caravan {

// Waits until the roll has no live runner, and gives the runner's lease. That is null if the roll
// is over, or once `leaving` is set.
Result<std::unique_ptr<LeasedKey>> stand_by(Store& store, const std::string& id,
                                            const std::atomic<bool>& leaving, const RollLog& log);

}  // namespace caravan
