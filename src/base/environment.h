#pragma once

#include <absl/functional/function_ref.h>

#include "base/clock.h"

namespace caravan {

// All that a host's logic asks of the world around it.
//
// That logic (frame store, VMs, transfers, state machines) is single-threaded: whoever calls it
// holds the host's one lock. It gets its speed by doing the expensive parts, which are copying and
// hashing, with the lock released. The agent implements this with a mutex and threads. The
// simulator implements it by running other events in the gap, so it reaches the same interleavings.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual Instant now() const = 0;

  // Runs `work` without the lock. Anything may have happened by the time that this returns, except
  // that the object which called it still exists.
  virtual void unlocked(absl::FunctionRef<void()> work) = 0;

  // Lets others in, between two slices of a long walk.
  virtual void yield() = 0;
};

// How many table entries a walk may visit before it yields: about 100 microseconds' worth.
inline constexpr uint32_t kSliceEntries = 8192;

}  // namespace caravan
