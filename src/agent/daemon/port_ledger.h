#pragma once

#include <filesystem>
#include <string>

#include "agent/daemon/agent.h"
#include "base/background_writer.h"
#include "registry/calls/host_registry.h"

namespace caravan {

// Keeps the blocks of ports that this host's agents have held (hypervisor/process/guest_ports.h).
// They are in the registry, and again in the state folder, so that either may lose them.
class PortLedger {
 public:
  PortLedger(const AgentOptions& options, HostRegistry& registry, Duration cooldown);

  // A GuestPorts::Ledger, for one caller at a time. It needs the registry, but not the disk.
  Status hold(const PortBlocks::Choice& choose);

 private:
  void write();

  const std::string host_;
  const std::string ip_;
  const std::filesystem::path file_;
  HostRegistry& registry_;
  const Duration cooldown_;
  records::Ports earlier_;  // Those of earlier agents, by the file.
  Mutex mutex_;
  records::Ports noted_ GUARDED_BY(mutex_);
  BackgroundWriter writer_{[this] { write(); }};
};

}  // namespace caravan
