#pragma once

// How a guest's process sees to it that a host without an agent is swept; see ../sweeper.h.

#include <string>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// Does nothing if a sweeper is at work.
Status start_sweeper(const std::string& badge);

// For a guest that outlives the agent that started it. Nothing tells it of a later agent's death,
// so it looks now and then, and starts one sweeper for each absence that lasts some seconds.
class SweeperWatch {
 public:
  explicit SweeperWatch(std::string badge) : badge_(std::move(badge)) {}

  // Returns when to call it again.
  Instant look(Instant now);

 private:
  const std::string badge_;
  Instant due_{};
  int absences_ = 0;  // Looks in a row that have found no agent.
  bool swept_ = false;
};

}  // namespace caravan
