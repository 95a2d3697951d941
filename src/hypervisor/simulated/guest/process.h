#pragma once

#include <string>

#include "base/status.h"

namespace caravan {

// Runs a Guest on the descriptors that its agent left it (GuestFd), giving it sockets and a clock.
// Returns at the guest's `exit_at`, or if it cannot boot. `badge` is that of its host.
Status run_guest_process(const std::string& badge);

}  // namespace caravan
