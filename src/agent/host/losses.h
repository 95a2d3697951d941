#pragma once

#include <atomic>
#include <memory>

#include "agent/host/host.h"

namespace caravan {

// Tells etcd which of the VMs that are recorded on this host it does not have, so that one which
// has been called lost stays so while the host is away. Thread-safe; call it without the lock.
class LossReporter {
 public:
  // Before the host denies a VM. It waits only a moment for etcd.
  void report(Host& host);

 private:
  const std::shared_ptr<std::atomic<bool>> busy_ = std::make_shared<std::atomic<bool>>(false);
};

// For an agent that starts. If its predecessor was sending a VM away that is no longer here, and
// etcd has forgotten that migration, only the destination can say whether the VM is lost. So it
// counts as having left. So does one that etcd shows to have arrived.
Status note_forgotten_departures(Host& host);

}  // namespace caravan
