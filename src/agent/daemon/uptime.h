#pragma once

// How long a host has been up, so that a roll can tell a reboot from an upgrade of its agent.

#include <filesystem>

#include "agent/daemon/agent.h"
#include "base/clock.h"

namespace caravan {

// Under systemd only a boot starts a host anew. An agent that is run by other means may share its
// kernel with other hosts, and then a loss of power is no more than the end of its processes. So
// there the host also starts anew with an agent whose forerunner was not stopped in order.
class Uptime {
 public:
  // Before the agent has written anything in its state folder.
  explicit Uptime(const AgentOptions& options);

  Duration of_machine() const;
  Duration of_host() const;

  // For the next agent.
  void note_running() const;
  void note_stopped() const;

 private:
  void note(const char* state) const;

  const std::filesystem::path file_;
  // Both count from the kernel's boot.
  Duration machine_began_{};
  Duration host_began_{};
};

}  // namespace caravan
