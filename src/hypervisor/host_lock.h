#pragma once

#include <absl/functional/any_invocable.h>

#include <algorithm>

#include "base/environment.h"
#include "base/mutex.h"

namespace caravan {

// A host's locks, in the order in which they are taken:
//
//   host_lock        its VMs, its state machines, and the plan of each migration
//   a guest's lock   in an Audit, and then in a Receiver: what that knows of the guest's pages
//   Receiver::presence_, or Fetcher::mutex_
//   frames_lock      its frame store, and what each page maps (memory/frames_lock.h)
//
// The Hypervisor, a Source and a Destination take no lock for themselves. They are GUARDED_BY this
// one where the agent keeps them, and so is everything that is reached through them, unless its
// comment says that it is thread-safe.
inline LockName host_lock;

// It is held for microseconds at a time: never across I/O or work on pages, and long walks yield.
class HostLock : public Environment {
 public:
  virtual void lock() = 0;
  // For work that no guest is waiting on. It lets others go first, also after each `unlocked`.
  virtual void lock_in_background() { lock(); }
  virtual void unlock() = 0;
  // For waking another thread or process: that takes longer than most turns at the lock, and the
  // sleeper may be given the holder's processor. So it is put off until the lock is released.
  using Wake = absl::AnyInvocable<void()>;
  virtual void on_release(Wake wake) { wake(); }

  // For an operator's command that has to wait for a guest. False if `limit` passed first.
  bool wait_until(absl::FunctionRef<bool()> done, Duration limit) REQUIRES(host_lock) {
    const Instant start = now();
    while (!done()) {
      if (now() - start > limit) return false;
      nap(std::clamp<Duration>((now() - start) / 8, 50us, 5ms));
    }
    return true;
  }
  void nap(Duration duration) override = 0;
};

class ABSL_SCOPED_LOCKABLE Locked {
 public:
  explicit Locked(HostLock& lock, bool background = false) ACQUIRE(host_lock) : lock_(lock) {
    background ? lock_.lock_in_background() : lock_.lock();
  }
  Locked(const Locked&) = delete;
  Locked& operator=(const Locked&) = delete;
  ~Locked() RELEASE() {
    if (held_) lock_.unlock();
  }

  void unlock() RELEASE() {
    held_ = false;
    lock_.unlock();
  }
  void lock() ACQUIRE() {
    lock_.lock();
    held_ = true;
  }

 private:
  HostLock& lock_;
  bool held_ = true;
};

}  // namespace caravan
