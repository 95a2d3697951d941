#pragma once

#include <condition_variable>
#include <utility>

#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// Wakes one thread, now or when it next waits. Several signals may merge into one. Thread-safe.
class Notifier {
 public:
  void signal() {
    {
      const MutexLock lock(mutex_);
      if (std::exchange(signalled_, true)) return;
    }
    changed_.notify_one();
  }

  // Wakes every thread, for good.
  void close() {
    const MutexLock lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

  bool closed() {
    const MutexLock lock(mutex_);
    return closed_;
  }

  // Returns false once it is closed.
  bool wait(Duration timeout) {
    MutexLock lock(mutex_);
    changed_.wait_for(lock, timeout, [&]() REQUIRES(mutex_) { return signalled_ || closed_; });
    signalled_ = false;
    return !closed_;
  }

 private:
  Mutex mutex_;
  std::condition_variable changed_;
  bool signalled_ GUARDED_BY(mutex_) = false;
  bool closed_ GUARDED_BY(mutex_) = false;
};

}  // namespace caravan
