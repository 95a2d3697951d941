#pragma once

// Locks that Clang's thread-safety analysis can follow. `./dev lint` fails if data that is
// GUARDED_BY a lock is touched without it, or if a function that REQUIRES one is called without it.
//
// A lambda is analysed as a function of its own that starts with no lock. So work that is handed to
// another thread, or to Environment::unlocked, cannot touch guarded data by mistake; and a lambda
// that does run with a lock must say that it REQUIRES it.

#include <absl/base/thread_annotations.h>

#include <mutex>

#ifndef GUARDED_BY
#define GUARDED_BY ABSL_GUARDED_BY
#define PT_GUARDED_BY ABSL_PT_GUARDED_BY
#endif

#define REQUIRES ABSL_EXCLUSIVE_LOCKS_REQUIRED
#define EXCLUDES ABSL_LOCKS_EXCLUDED
#define ACQUIRE ABSL_EXCLUSIVE_LOCK_FUNCTION
#define RELEASE ABSL_UNLOCK_FUNCTION

// A test may drive guarded code from its one thread without taking locks.
#if defined(CARAVAN_TEST) && defined(__clang__)
#pragma clang diagnostic ignored "-Wthread-safety"
#endif

namespace caravan {

class ABSL_LOCKABLE Mutex {
 private:
  friend class MutexLock;

  std::mutex mutex_;
};

// It is a std::unique_lock, so that a std::condition_variable can wait with it.
class ABSL_SCOPED_LOCKABLE MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) ACQUIRE(mutex) : unique_lock(mutex.mutex_) {}
  ~MutexLock() RELEASE() {}

  void lock() ACQUIRE() { unique_lock::lock(); }
  void unlock() RELEASE() { unique_lock::unlock(); }
};

// The analysis tells locks apart by how they are spelled. A lock of which a host has only one, and
// which many objects reach by paths of their own, is therefore given one name for all to use.
struct ABSL_LOCKABLE LockName {};

}  // namespace caravan
