#pragma once

// The ways of reading and writing that the parts of the registry have in common.

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/batches.h"
#include "registry/records/validation.h"
#include "registry/registry.h"
#include "registry/store/store.h"

namespace caravan {

// What follows `prefix` in the keys, up to any '/': in order, and each once. What is not a
// well-formed name is left out.
std::vector<std::string> names_under(const Snapshot& snapshot, const std::string& prefix);

// NOT_FOUND if it has no record among these keys.
Result<HostEntry> host_in(const Snapshot& snapshot, const std::string& name);
// Only what follows from its keys `cordoned` and `held`.
HostEntry cordon_in(const Snapshot& snapshot, const std::string& name);

// An agent counts only while it is its host's latest incarnation: as the condition of a write, as a
// check of a snapshot that includes that key, and as a read that makes the check.
Condition is_current(const Incarnation& self);
Status check_current(const Incarnation& self, const Snapshot& snapshot);
Result<Snapshot> read_as(Store& store, const Incarnation& self, std::vector<KeyRange> ranges);

Status unknown_host(const std::string& host);  // To its own agent.
Status unknown_migration(const std::string& id);
// DATA_LOSS, for a host that holds guests of a migration, and so knows that it had a record.
Status forgotten(const std::string& host, const std::string& id);

// Erases a VM's keys, if that record still stands.
Transaction plan_erasure(const records::Vm& recorded);

// Runs `attempt`, which reads and then writes on the condition that what it read still stands,
// until it says that its write was applied.
Status until_applied(const std::function<Result<bool>()>& attempt);
Result<bool> try_write(Store& store, const Transaction& transaction);

// The same for an agent's addition, which `plan` makes from what is in `ranges`. The write is void
// once `self` has been replaced, or if anything was removed from its host since the read.
Status add_as(Store& store, const Incarnation& self, const std::vector<KeyRange>& ranges,
              const std::function<Result<Transaction>(const Snapshot&)>& plan);

}  // namespace caravan
