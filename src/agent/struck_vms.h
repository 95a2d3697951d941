#pragma once

#include "agent/host.h"

namespace caravan {

// Ends the VMs that `vm delete --force` struck from the registry while this host did not answer.
//
// It goes by the word that was left of each, and never by a VM's absence from a list: an etcd that
// is stale, or has been restored from a backup, must not cost a running guest its life.
class StruckVms {
 public:
  explicit StruckVms(Host& host) : host_(host) {}

  // Call it without the lock, whenever etcd has taken a sign of life.
  void attend();

 private:
  // False if some are left for later.
  bool end_all();

  Host& host_;
  Instant last_call_{};
  Instant next_look_{};
};

}  // namespace caravan
