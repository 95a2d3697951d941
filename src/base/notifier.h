#pragma once

#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/clock.h"

namespace caravan {

// Wakes one thread, now or when it next waits. Several signals may merge into one. Thread-safe.
class Notifier {
 public:
  void signal() {
    {
      const std::lock_guard lock(mutex_);
      if (std::exchange(signalled_, true)) return;
    }
    changed_.notify_one();
  }

  // Wakes every thread, for good.
  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

  bool closed() {
    const std::lock_guard lock(mutex_);
    return closed_;
  }

  // Returns false once it is closed.
  bool wait(Duration timeout) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timeout, [&] { return signalled_ || closed_; });
    signalled_ = false;
    return !closed_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  bool signalled_ = false;
  bool closed_ = false;
};

}  // namespace caravan
