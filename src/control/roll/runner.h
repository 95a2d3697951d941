#pragma once

// Gives the roll's state machine etcd, agents and a shell.

#include <atomic>
#include <optional>
#include <string>

#include "control/client/client.h"
#include "control/roll/roll.h"
#include "control/roll/roll_log.h"

namespace caravan {

struct RunnerOptions {
  // As it was ordered. The runner stops if etcd comes to hold another hook, selector or list of
  // hosts.
  api::Roll roll;
  std::optional<std::string> hook;  // Never taken from etcd. None is for winding a roll down.
  // Once set, nothing new begins, and the runner returns when its hooks have ended.
  const std::atomic<bool>& leaving;
  RollLog& log;
  std::string check;  // Never taken from etcd either.
};

// Runs the roll until it is over, or stands by for as long as another process does. Any number of
// processes may call this, and any of them may be killed at any point.
Result<api::Roll> run_roll(const Client& client, const RunnerOptions& options);

}  // namespace caravan
