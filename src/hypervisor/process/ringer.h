#pragma once

#include <functional>
#include <vector>

#include "base/mutex.h"
#include "hypervisor/host_lock.h"

namespace caravan {

// Rings guests once the host's lock is released. A commit rings a whole group several times over,
// and each guest that wakes may take the processor of the thread that rang it. So several threads
// share a crowd. It must outlive the lock's last release.
class Ringer {
 public:
  using Ring = std::function<void()>;

  explicit Ringer(HostLock& lock) : lock_(lock) {}

  void on_release(Ring ring);  // Call it with the host's lock.

 private:
  void ring_all();

  HostLock& lock_;
  Mutex mutex_;
  std::vector<Ring> due_ GUARDED_BY(mutex_);
};

}  // namespace caravan
