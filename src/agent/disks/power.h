#pragma once

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// A guest that runs proves that it is the VM, but a disk may be from an old state folder. So before
// one that is powered off boots or moves, a registry that awaits no host must give it to this one.
// It releases the lock if there is any such.
Status check_disks_are_current(Host& host, std::span<const std::shared_ptr<Vm>> vms)
    REQUIRES(host_lock);

// Stops, starts or reboots VMs that have disks. All are checked before any is touched. Call it
// without the lock.
Status switch_power(Host& host, const api::PowerOrder& order);

}  // namespace caravan
