#pragma once

// If etcd loses the deletion of a VM whose host had yet to end it, that VM and a later one run
// under one name. Only one has the record, and nothing but an operator can tell which of them
// should go.

#include <string>
#include <vector>

#include "control/client/vms.h"

namespace caravan {

// A VM that runs though its name is on record for another.
struct Namesake {
  api::Vm vm;
  uint64_t uid = 0;
  records::Vm recorded;  // The other.

  std::string describe() const;  // With what to do about it.
};

// Whether a host's copy is of another VM than the one that has its name on record elsewhere.
bool is_namesake(const records::Vm& copy, const records::Vm& record);

// Of those names, or of all if there are none. Only a host that answers can show one.
Result<std::vector<Namesake>> find_namesakes(const Client& client,
                                             const std::vector<std::string>& names = {});

// The VMs of which there are copies and no record at all, as UNKNOWN, once for each copy.
Result<std::vector<api::Vm>> find_unrecorded(const Client& client,
                                             const std::vector<std::string>& names = {});

// Adds those of both kinds that pass the `filter` to a listing, with a note on each.
Result<std::vector<api::Vm>> with_unrecorded(const Client& client, std::vector<api::Vm> listing,
                                             const VmFilter& filter);

// `delete_vms` for an operator. It refuses a name that two VMs have, unless `host` says which is
// meant. If that is given, every VM must be there.
Result<std::vector<std::string>> delete_meant_vms(const Client& client,
                                                  const std::vector<std::string>& names, bool force,
                                                  const std::string& host);

}  // namespace caravan
