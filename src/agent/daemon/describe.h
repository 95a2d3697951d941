#pragma once

// A host and its VMs, as an operator sees them. Call these without the lock.

#include "agent/host/migrations.h"
#include "agent/host/templates.h"
#include "proto/agent.pb.h"

namespace caravan {

api::Host describe_host(const Host& host);
api::Host describe_host(const Host& host, const Templates& templates);
// No names means all. Names that the host does not know are left out.
api::VmList describe_vms(const Host& host, const Migrations& migrations,
                         const api::Names& names = {});

}  // namespace caravan
