#pragma once

#include <shared_mutex>

#include "base/mutex.h"

namespace caravan {

// For data that many threads use side by side. A thread that loses its processor while it shares
// this holds up none of the others, as it would with a Mutex.
class ABSL_LOCKABLE SharedMutex {
 private:
  friend class SharedLock;
  friend class ExclusiveLock;

  std::shared_mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE SharedLock {
 public:
  explicit SharedLock(SharedMutex& mutex) ABSL_SHARED_LOCK_FUNCTION(mutex) : lock_(mutex.mutex_) {}
  ~SharedLock() RELEASE() {}

 private:
  std::shared_lock<std::shared_mutex> lock_;
};

class ABSL_SCOPED_LOCKABLE ExclusiveLock : public std::unique_lock<std::shared_mutex> {
 public:
  explicit ExclusiveLock(SharedMutex& mutex) ACQUIRE(mutex) : unique_lock(mutex.mutex_) {}
  ~ExclusiveLock() RELEASE() {}

  void unlock() RELEASE() { unique_lock::unlock(); }
};

}  // namespace caravan
