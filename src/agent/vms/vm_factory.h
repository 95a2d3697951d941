#pragma once

#include <functional>

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// Makes all of the VMs that are asked for, or none. Call it without the lock. While they are
// slow to get ready, `called_off` is asked every second.
Result<std::vector<records::Vm>> create_vms(Host& host, const api::CreateVmsRequest& request,
                                            const std::function<bool()>& called_off = {});

}  // namespace caravan
