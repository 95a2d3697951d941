#pragma once

// Copies whose migration etcd has forgotten, as after it was restored from a snapshot. The other
// end may be running such a guest, or this may be its only copy. The registry cannot say any more,
// so it stays stopped until an operator decides.
//
// So does a copy of a guest that a commit gave to the other host, if that has not said that it has
// it alive. It may lack the last few writes that clients saw acknowledged.
//
// And so does a guest that was running here when etcd was found to give it to another host.

#include <string>

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// For a copy that a new agent finds.
void keep_in_quarantine(Vm& vm) REQUIRES(host_lock);
bool is_quarantined(const Vm& vm) REQUIRES(host_lock);

// Without the lock.
Status revive_vm(Host& host, const api::ReviveVmRequest& request);
Status discard_vm(Host& host, const std::string& name);

}  // namespace caravan
