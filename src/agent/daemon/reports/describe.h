#pragma once

// A host and its VMs, as an operator sees them. Call these without the lock.

#include "agent/migrations/migrations.h"
#include "agent/templates/templates.h"
#include "proto/agent.pb.h"

namespace caravan {

// Whether it is in a migration of the last agent, which this one has yet to take up.
bool is_unattended(const Vm& vm) REQUIRES(host_lock);

// What an agent knows of its host from the start.
api::Host describe_identity(const std::string& name, const Security& keyring);

api::Host describe_host(const Host& host);
api::Host describe_host(const Host& host, const Templates& templates);
// No names means all. Names that the host does not know are left out.
api::VmList describe_vms(const Host& host, const Migrations& migrations,
                         const api::Names& names = {});

}  // namespace caravan
