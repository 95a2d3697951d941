#pragma once

// A copy in quarantine may be its VM's only one, so a shutdown saves it. It comes back in
// quarantine, as a guest without memory, and is read from its file only when it is revived.

#include "agent/host/host.h"
#include "migration/save/save_file.h"

namespace caravan {

// It is in quarantine, or has been left by a migration that this agent has yet to take up. A copy
// with a disk is not meant, since that outlives its host by itself.
bool is_stranded(const Vm& vm) REQUIRES(host_lock);

saved::Roster::Quarantine quarantine_of(const Vm& vm);
// For a new guest that is Saved.
void restore_quarantine(Vm& vm, const saved::Roster::Quarantine& quarantine);

}  // namespace caravan
