#pragma once

#include "agent/daemon/agent.h"
#include "agent/daemon/native/path_lock.h"
#include "hypervisor/process/search.h"

namespace caravan {

// A state folder belongs to one agent, and to the one host whose VMs were started from it. The
// kernel's locks show both, so a folder that has been copied or left behind is free. Thread-safe.
class StateFolder {
 public:
  StateFolder(const AgentOptions& options, const HostClaim& claim);  // Both must outlive it.

  // Makes the folder, and fails if it is another agent's or another host's. Guests that are
  // `waiting` for this agent get it even beside another host's VMs, since it alone can move them.
  Status take(const Search& search, bool waiting);
  // Looks afresh, and also for VMs that the host has left behind with an earlier name and folder.
  Status check_alone();

 private:
  Status check_folder();
  Status lock();

  const AgentOptions& options_;
  const HostClaim& claim_;
  PathLock folder_;  // It needs no right to write.
  PathLock file_;    // A network file system shows only this one to other machines.
};

}  // namespace caravan
