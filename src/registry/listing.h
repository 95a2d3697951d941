#pragma once

// Asks for listings, a page at a time. proto/store.proto says what a query can pick. Each item is
// as it was at some moment of the call.

#include <map>
#include <string>
#include <vector>

#include "proto/store.pb.h"
#include "registry/entries.h"
#include "registry/store.h"

namespace caravan {

std::string site_of(const records::Host& host);  // Empty if it has none.

// Both are in the order of their names.
Result<std::vector<HostEntry>> find_hosts(Store& store, store::Query query);

struct FoundVms {
  std::vector<records::Vm> vms;                                      // With their true owners.
  std::map<std::string, std::map<std::string, std::string>> labels;  // Of those that have any.
};
Result<FoundVms> find_vms(Store& store, store::Query query);

// By host, for those whose present agent is alive and has published one.
using Rosters = std::map<std::string, records::Roster>;
Result<Rosters> find_rosters(Store& store, const std::vector<std::string>& hosts);

}  // namespace caravan
