#pragma once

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

 private:
  std::mutex& mutex_;
};

}  // namespace caravan
