#pragma once

#include <map>
#include <string>
#include <vector>

#include "proto/records.pb.h"
#include "registry/store/store.h"

namespace caravan {

// What an operator has seen of a host that shows no sign of life, and has decided.
struct HostRemoval {
  std::string host;
  std::string by;
  Revision since = Revision::kNone;  // From before they looked,
  uint64_t generation = 0;           // with its generation.
  std::vector<records::Vm> vms;      // All that it owns, in the order of their names.
  // By a VM's name, the host on which it is to be recorded. The others are deleted.
  std::map<std::string, std::string> heirs;
  std::vector<Condition> grounds;  // What must still hold of other hosts.
  // Its copies of VMs that have no record. They end too, if it returns.
  std::vector<records::Vm> unrecorded;
};

// Forgets the host with its VMs and templates, and takes its next incarnation, so that an agent
// which is only cut off can write no more. Its tombstones and claims stay, since it needs them if
// it ever returns. Gives a revision after which no agent had yet taken the name again.
//
// It is one write, unless the host has more than kMaxGroup VMs and templates. It fails with
// FAILED_PRECONDITION if the host has returned or changed since. A failure that may have deleted
// VMs names them.
Result<Revision> remove_host(Store& store, const HostRemoval& removal);

}  // namespace caravan
