#pragma once

// Makes sure that nothing that a benchmark starts or stores outlives it, however it ends.
//
//   caller ── reaper ── worker ── etcd, agents, guests
//
// The reaper has a session of its own, so that a signal to the caller's group spares it. Once
// either the worker or the caller has ended, by SIGKILL too, it kills everything below itself and
// removes the scratch directories. With the privilege, it is also process 1 of a PID namespace, so
// the kernel does the killing if the reaper itself is killed.

#include <filesystem>
#include <vector>

#include "base/status.h"

namespace caravan {

// Returns in the worker. The calling process, which must have only one thread, waits in here and
// exits as the worker does.
Status continue_under_reaper(const std::vector<std::filesystem::path>& scratch);

}  // namespace caravan
