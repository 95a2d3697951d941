#pragma once

// What those who are not operators may ask of an agent. A call that is not listed is denied.

#include "proto/agent.pb.h"
#include "registry/host_registry.h"
#include "security/api_server.h"

namespace caravan {

ApiServer::Grants calls_by_role();

// For the call that this thread serves. A drainer takes VMs only off a host that is being emptied:
// one that is cordoned, or that this request cordons.
Status check_may_start(HostRegistry& registry, const std::string& host,
                       const api::StartMigrationRequest& request);

}  // namespace caravan
