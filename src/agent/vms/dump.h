#pragma once

#include <string>

#include "agent/vms/vms.h"

namespace caravan {

// Streams a VM's memory as it was at one moment. Call it without the lock.
//
// A running VM is stopped only while its pages are write-protected and their frames pinned. Then it
// runs on and is free for other commands, and what it writes goes to new frames. Pins live in the
// agent alone, so nothing is left if that dies. The dump fails if a VM or a migration needs
// those frames.
//
// A paused VM needs no frames, so it can be dumped on a full host. The dump fails if the VM is
// resumed, moved or deleted meanwhile, so a reader that stalls holds nothing up. A fork
// would cost a guest that is `mapped_by_kernel` its process, so that is read in the same way, and
// must be paused unless a few seconds will do.
Status dump_vm(Host& host, const std::string& name, const ChunkWriter& write);

}  // namespace caravan
