#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/notifier.h"
#include "hypervisor/host_lock.h"

namespace caravan {

// Rings guests once the host's lock is released. A commit rings a whole group several times over,
// and each guest that wakes may take the processor of the thread that rang it. So several threads
// share a crowd. It must outlive the lock's last release.
class Ringer {
 public:
  using Ring = std::function<void()>;

  explicit Ringer(HostLock& lock);
  ~Ringer() { many_due_.close(); }

  void on_release(Ring ring);  // Call it with the host's lock.

 private:
  void ring_or_pass_on();
  void ring_all();

  HostLock& lock_;
  Mutex mutex_;
  std::vector<Ring> due_ GUARDED_BY(mutex_);
  Notifier many_due_;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace caravan
