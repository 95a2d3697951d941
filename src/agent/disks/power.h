#pragma once

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// Stops, starts or reboots VMs that have disks. All are checked before any is touched. Call it
// without the lock.
Status switch_power(Host& host, const api::PowerOrder& order);

}  // namespace caravan
