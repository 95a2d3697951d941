#pragma once

#include <optional>

#include "abi/arena.h"
#include "agent/spawner.h"

namespace caravan {

// An arena exists only while some process has it open. This is one that does nothing else, so that
// a host's templates outlive its agent even when it has no guests.
class Anchor {
 public:
  Anchor(const Spawner& spawner, const Arena& arena) : spawner_(spawner), arena_(arena) {}

  // Starts or ends the process. Call it without the host's lock.
  void set_needed(bool needed);

 private:
  const Spawner& spawner_;
  const Arena& arena_;
  std::optional<ProcessHandle> process_;
};

}  // namespace caravan
