#pragma once

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// Makes all of the VMs that are asked for, or none. Call it without the lock.
Result<std::vector<records::Vm>> create_vms(Host& host, const api::CreateVmsRequest& request);

}  // namespace caravan
