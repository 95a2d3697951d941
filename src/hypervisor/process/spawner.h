#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "hypervisor/process/claim.h"
#include "hypervisor/process/launcher.h"

namespace caravan {

// A process of this host, whether or not it is our child.
class ProcessHandle {
 public:
  static Result<ProcessHandle> open(int pid);

  int pid() const { return pid_; }
  int fd() const { return pidfd_.get(); }  // Readable once it has exited.
  void kill() const;
  bool dying() const;  // From the moment at which it is killed, or begins to exit.
  // Waits for it to exit. One that was adopted is not our child, and init reaps it.
  void reap() const;

 private:
  ProcessHandle(int pid, Fd pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  int pid_;
  Fd pidfd_;  // Unlike the number, it cannot come to mean another process.
};

// Starts the processes that outlive an agent, marked so that the next agent can find them.
struct Spawner {
  std::filesystem::path program;
  const HostClaim& claim;
  Fd log;
  Launcher launcher;

  // The process gets `descriptors` under the numbers 3, 4 and so on. It stays in our process group,
  // so that a signal to the group is a crash or a freeze of the whole host.
  Result<ProcessHandle> spawn(const std::vector<std::string>& flags,
                              std::vector<int> descriptors) const {
    return spawn({program}, flags, std::move(descriptors));
  }
  // The same for another program. The `role` comes before any flags of the command's own.
  Result<ProcessHandle> spawn(std::vector<std::string> command,
                              const std::vector<std::string>& role,
                              std::vector<int> descriptors) const;
};

}  // namespace caravan
