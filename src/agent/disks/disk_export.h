#pragma once

#include <functional>
#include <string>

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// Gives `write` the disk of a VM that is stopped or paused, as ExportDisk describes. The VM is busy
// meanwhile. `write` returns false once the reader has gone. Call it without the lock.
Status export_disk(Host& host, const std::string& name,
                   const std::function<bool(const api::DiskChunk&)>& write);

}  // namespace caravan
