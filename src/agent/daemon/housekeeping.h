#pragma once

// What an agent tells the registry, and clears out of it, without being asked.

#include "agent/daemon/reports/event_log.h"
#include "agent/host/sync_loop.h"
#include "agent/migrations/migrations.h"
#include "agent/templates/templates.h"
#include "hypervisor/process/guest_ports.h"

namespace caravan {

// Publishes the VMs that are at rest, so that a listing of a large fleet need not ask this agent.
class RosterKeeper {
 public:
  void update(Host& host, const Migrations& migrations);

 private:
  std::optional<std::string> published_;
  Instant published_at_{};
};

// Hastens the heartbeat when the host's figures have news, keeps
// ports reserved for new VMs, notes the ends of migrations that wait for an operator, and lets the
// records of migrations expire once they are older than `history`.
[[noreturn]] void keep_house(Host& host, const Templates& templates, const Migrations& migrations,
                             GuestPorts& ports, EventLog& events, SyncLoop& loop, Duration history);

}  // namespace caravan
