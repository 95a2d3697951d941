#pragma once

#include <vector>

#include "proto/calls.pb.h"
#include "registry/store/store.h"

namespace caravan::sim {

struct World;

// Takes snapshots of etcd and restores them, and checks P11: nothing is called lost or free from
// ignorance.
//
// The other judges go by what etcd has decided, so from the first restore on they keep only to what
// guests and clients show: one copy executes, it has every write, and none is ended out of turn.
class Restores {
 public:
  explicit Restores(World& world);

  void take_snapshot();
  void restore_latest() { restore(snapshots_.back()); }
  // Any earlier snapshot, or nothing at all.
  void restore_any();

  void etcd_changed();
  // Once the faults are over, the recovery must end by itself. This then does what is left to an
  // operator, which is to choose among the copies in quarantine.
  void see_through();

 private:
  void restore(const Snapshot& snapshot);
  void check_losses(const calls::Synced& answer);
  std::string find_unrecovered();
  void resolve_quarantines();

  World& world_;
  std::vector<Snapshot> snapshots_;
};

}  // namespace caravan::sim
