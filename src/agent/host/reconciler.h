#pragma once

#include <vector>

#include "agent/host/host.h"

namespace caravan {

// Keeps this host's guests and the registry's list of them in agreement.
//
// A guest is ended only on the tombstone that its deletion left, and never for its absence from a
// list: an etcd that has lost its data, or was restored from a backup, must not cost a running
// guest its life. Such a guest is recorded again. Call everything here without the lock.
class Reconciler {
 public:
  explicit Reconciler(Host& host) : host_(host) {}

  // Guests that are busy are left for a later time.
  Status reconcile();
  // Reconciles when that is due. Call it whenever etcd has taken a sign of life.
  void attend();

 private:
  Status end_deleted();
  Status reinstate_forgotten();
  // Those of `records` that the registry does not have, or has with an earlier epoch.
  Result<std::vector<records::Vm>> unlisted(std::vector<records::Vm> records) const;
  Status reinstate(const std::vector<records::Vm>& records);

  Host& host_;
  Instant last_call_{};
  Instant next_look_{};
};

}  // namespace caravan
