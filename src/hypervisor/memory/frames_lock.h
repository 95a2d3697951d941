#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// The lock of a host's FrameStore. It guards the counts, the free list, which frames are which
// templates', and every change to what a guest's page maps. No other lock is taken while it is
// held.
inline LockName frames_lock;

// How many entries a walk that a guest's fault may be waiting behind visits in one hold of it.
inline constexpr uint32_t kEntriesPerHold = 512;

class FramesMutex {
 private:
  friend class FramesLocked;

  mutable std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE FramesLocked {
 public:
  // It is held for less time than it takes to wake a thread, so a waiter spins at first.
  explicit FramesLocked(const FramesMutex& store) ACQUIRE(frames_lock) : mutex_(store.mutex_) {
    constexpr Duration kSpin = 50us;
    if (mutex_.try_lock()) return;
    for (const Instant give_up = Clock::now() + kSpin; Clock::now() < give_up;) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  FramesLocked(const FramesLocked&) = delete;
  FramesLocked& operator=(const FramesLocked&) = delete;
  ~FramesLocked() RELEASE() { mutex_.unlock(); }

  void unlocked(absl::FunctionRef<void()> work) const {
    mutex_.unlock();
    work();
    mutex_.lock();
  }

 private:
  std::mutex& mutex_;
};

// A count that changes only with frames_lock, and may be read without it. So it does without the
// processor's atomic additions, which would cost more than the rest of allocating a frame.
template <typename T>
class FramesCount {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator T() const { return std::atomic_ref(value_).load(std::memory_order_relaxed); }
  void set(T value) REQUIRES(frames_lock) {
    std::atomic_ref(value_).store(value, std::memory_order_relaxed);
  }
  void operator+=(T more) REQUIRES(frames_lock) { set(*this + more); }
  void operator-=(T less) REQUIRES(frames_lock) { set(*this - less); }

 private:
  mutable T value_ = 0;  // Plain, so that a SparseArray can hold it.
};

}  // namespace caravan
