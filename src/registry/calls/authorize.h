#pragma once

// What a host may ask. It writes only what is its own to say, and it acts on a migration only as
// the end that the protocol allows (migration/protocol/commit.h).
//
// Who owns a VM is not judged here. The write itself is conditional on the VM's record, so it is
// enough that the request names the caller as the owner.

#include <string>

#include "base/status.h"
#include "proto/calls.pb.h"
#include "registry/store/store.h"

namespace caravan {

// A destination's agent gives each a thread.
inline constexpr size_t kMostOpenMigrations = 512;

// Pure. `records` has the keys that grounds.h names. INVALID_ARGUMENT if the request is malformed,
// and PERMISSION_DENIED if it is not this host's to make. A step of a migration that etcd has
// forgotten is DATA_LOSS.
Status authorize(const std::string& caller, const calls::Request& request, const Snapshot& records);

}  // namespace caravan
