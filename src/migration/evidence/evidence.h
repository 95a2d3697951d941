#pragma once

// What has become of each VM of a migration. Whoever learns something of a VM notes it as evidence.
// Only `fate_of` weighs that, and a status's lists of names follow from the fates.

#include <map>
#include <string>
#include <vector>

#include "proto/model.pb.h"

namespace caravan {

struct Evidence {
  bool committed = false;    // A commit has given it to the destination, for all that is known.
  bool lacking = false;      // The host that should have it has said that it does not.
  bool quarantined = false;  // The source has a stopped copy.
  bool resolved = false;     // The source had one, which has been revived or discarded.
};

enum class Fate { kAtHome, kMoving, kMoved, kQuarantined, kResolved, kLost, kUnknown };

// In a migration that is in this state.
Fate fate_of(const Evidence& evidence, api::Migration::State state);

// The evidence on all VMs of one migration.
class GroupEvidence {
 public:
  // That which the status's lists give.
  explicit GroupEvidence(const api::Migration& status);

  Evidence& operator[](const std::string& vm);
  auto begin() { return vms_.begin(); }
  auto end() { return vms_.end(); }

  // Gives the status the lists that go with its state, in the order of its `vms`.
  void write_to(api::Migration& status) const;

 private:
  std::vector<std::pair<std::string, Evidence>> vms_;
  std::map<std::string, size_t> places_;
};

// `committed_vms` also names VMs that the destination was never heard to run, or has lost. This
// leaves those out, for whatever counts the VMs that have moved.
api::Migration with_only_arrived(api::Migration status);

}  // namespace caravan
