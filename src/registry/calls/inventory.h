#pragma once

// How the registry hears what a host has.
//
// It gathers the evidence on each copy that differs from the records, and has it judged. Whatever
// still differs then is kept as a *finding*: a record whose VM its host lacks, or a copy that is
// stopped or has no record. Commands read those, and need not ask around.
//
// An inventory names a revision that its host had heard of before it looked. It changes nothing if
// that host has got, lost or begun to move a VM since. So an old one can neither call a new VM lost
// nor bring a deleted one back.

#include <map>
#include <span>
#include <string>
#include <vector>

#include "registry/calls/sync.h"

namespace caravan {

// Call it after whatever else must be recorded before the host counts as having spoken. That holds
// it back by asking for the inventory.
Status judge_inventory(SyncCall& call);

// For running copies on one host, which cannot report them: the names of those that would take the
// record from a host that runs the VM too, as after a restore.
Result<std::vector<std::string>> prevailing(Store& store, std::span<const records::Vm> copies);

// By name, and then by host.
using Findings = std::map<std::string, std::map<std::string, records::Finding>>;
// Those of deleted hosts are left out.
Result<Findings> read_findings(Store& store, std::span<const records::Vm> named);

}  // namespace caravan
