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

}  // namespace caravan
