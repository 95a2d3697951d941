#pragma once

// How long a host has been up, so that a roll can tell a reboot from an upgrade of its agent.

#include <filesystem>
#include <optional>
#include <vector>

#include "agent/daemon/agent.h"
#include "base/clock.h"
#include "base/mutex.h"
#include "hypervisor/process/spawner.h"

namespace caravan {

// Under systemd only a boot starts a host anew. An agent that is run by other means may share its
// kernel with other hosts, and then a loss of power is no more than the end of its processes. So
// there the host also starts anew with an agent whose forerunner was not stopped in order.
//
// An empty host has no other process, so that a crash of its agent would look the same. For a
// roll or a save that waits for the difference, the agent keeps a *sentinel*: a process that only
// sleeps, and so outlives a crash but not the host.
class Uptime {
 public:
  // Before the agent has written anything in its state folder.
  explicit Uptime(const AgentOptions& options);

  // Given the last agent's sentinels, and before any of the calls below. The spawner must last.
  void take_over(const Spawner& spawner, std::vector<ProcessHandle> sentinels);
  Result<bool> expect_restart(bool expected);  // Says whether that is news. Thread-safe.

  std::string boot() const;  // Of the machine.
  // Whether the host is sure to have been up since a restart was expected, if that was in this
  // boot.
  bool has_stayed_up() const { return under_systemd_ || found_sentinel_; }
  Duration of_machine() const;
  Duration of_host() const;

  // For the next agent.
  void note_running() const;
  void note_stopped() const;

 private:
  void note(const char* state) const;

  const std::filesystem::path file_;
  const bool under_systemd_;
  // These count from the kernel's boot.
  Duration machine_began_{};
  Duration host_began_{};
  Duration last_host_began_{};  // As the last agent had it.
  bool found_sentinel_ = false;
  const Spawner* spawner_ = nullptr;
  Mutex mutex_;
  std::optional<ProcessHandle> sentinel_ GUARDED_BY(mutex_);
};

}  // namespace caravan
