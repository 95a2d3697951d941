#pragma once

#include <absl/functional/function_ref.h>

#include "base/clock.h"

namespace caravan {

// All that a host's logic asks of the world around it.
//
// Whoever calls that logic holds the host's lock, and so its VMs and state machines are
// single-threaded. Work on pages is done with that lock released, under the locks of the guest and
// the frame store (hypervisor/host_lock.h has the order). The agent implements this with a mutex
// and threads. The simulator implements it by running other threads in the gaps, so it reaches the
// same interleavings.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual Instant now() const = 0;

  // Runs `work` without the lock. Anything may have happened by the time that this returns, except
  // that the object which called it still exists.
  virtual void unlocked(absl::FunctionRef<void()> work) = 0;

  // The same for `work` that takes other locks, and has `preemptible` parts between them.
  virtual void concurrently(absl::FunctionRef<void()> work) { unlocked(work); }
  // Runs a copy or a hash, for a thread that holds no lock at all.
  virtual void preemptible(absl::FunctionRef<void()> work) { work(); }

  // Lets others in, between two slices of a long walk.
  virtual void yield() = 0;
  // Sleeps without the lock, so that other threads can finish what they are doing.
  virtual void nap(Duration) { yield(); }
};

// How many table entries a walk may visit before it yields: about 100 microseconds' worth.
inline constexpr uint32_t kSliceEntries = 8192;

}  // namespace caravan
