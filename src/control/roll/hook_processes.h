#pragma once

// All the processes that a hook has started, whatever process group or session they have gone to.

#include <sys/types.h>

#include <map>
#include <string>

#include "base/file.h"

namespace caravan {

// A process is the hook's if it is in the hook's session, has the hook's `mark` in its environment,
// or is a child of one that is the hook's. The hook must not be reaped while this is used.
class HookProcesses {
 public:
  HookProcesses(pid_t hook, std::string mark) : hook_(hook), mark_(std::move(mark)) {}

  // Looks for more, and gives whether any still runs.
  bool look();
  // To those that were last found.
  void send(int signal) const;

 private:
  bool belongs(pid_t process) const;

  const pid_t hook_;
  const std::string mark_;  // NAME=VALUE
  std::map<pid_t, Fd> running_;
};

}  // namespace caravan
