#pragma once

// A keeper is the process that an agent starts for a QEMU guest. To the agent it looks like a
// simulated guest, with a gate, a pulse and a dirty log. It is trusted, and QEMU is not: that has
// nothing but what the keeper passes on.
//
//   agent ◀── shared memory ──▶ keeper ◀── monitor, console, frames, faults ──▶ QEMU and its shim
//                                  ▲
//                                  └── tap ──▶ bridge

#include <string>

#include "base/status.h"

namespace caravan::qemu {

// It takes the descriptors of a GuestFd, and returns when the guest has ended.
Status keep_guest(const std::string& badge, const std::string& bridge);

}  // namespace caravan::qemu
