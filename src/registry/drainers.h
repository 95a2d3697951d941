#pragma once

// What a drainer may write: only what the commands that drain and cordon write, in its own name.
//
//   - A cordon, unless that would change or lift somebody else's.
//   - Its events, and the record of a drain that it has refused before any host heard of it.
//   - A turn at placing VMs on a host, under a short lease of its own.

#include <chrono>

#include "registry/store.h"
#include "security/certificate.h"

namespace caravan {

// Gives the transaction, with conditions under which the verdict still holds when it is applied.
// PERMISSION_DENIED if it writes anything else. What it reads is for the caller to check.
Result<Transaction> confine_to_drainer(Store& store, const Principal& drainer,
                                       Transaction transaction);

Result<LeaseId> grant_drainers_lease(Store& store, const Principal& drainer,
                                     std::chrono::seconds ttl);
// False once it has ended.
Result<bool> is_drainers_lease(Store& store, const Principal& drainer, LeaseId lease);

}  // namespace caravan
