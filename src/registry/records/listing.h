#pragma once

// Parts of the fleet, for which no more is read than is given. They can be as stale as etcd is, and
// are in the order of their names.

#include <set>
#include <string>
#include <vector>

#include "registry/records/entries.h"
#include "registry/store/store.h"

namespace caravan {

// Each host is as it was at some moment of the call.
Result<std::vector<HostEntry>> find_hosts(Store& store, const HostPick& pick);

// Up to 64 other hosts of its site. Those that take VMs come first, and of those the emptiest.
Result<std::vector<HostEntry>> roomiest_neighbours(Store& store, const std::string& host);

// A host as it last published itself.
api::Host as_published(const HostEntry& entry);
// Only its agent knows that a host is closed, and only the registry that it is cordoned.
void set_state(api::Host& host, api::Host::State in_registry);

Result<std::vector<records::Vm>> first_vms(Store& store, size_t limit);  // 0 is all.
Result<std::vector<records::Vm>> vms_on(Store& store, const std::set<std::string>& hosts);

}  // namespace caravan
