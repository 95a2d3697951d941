#pragma once

// What an agent tells the registry, and clears out of it, without being asked.

#include "agent/daemon/event_log.h"
#include "agent/host/migrations.h"
#include "agent/host/templates.h"
#include "hypervisor/simulated/guest_ports.h"

namespace caravan {

// Publishes the host's figures when they change, so that nobody has to ask a thousand agents, keeps
// ports reserved for new VMs, notes the ends of migrations that wait for an operator, and lets the
// records of migrations expire once they are older than `history`.
[[noreturn]] void keep_house(Host& host, const Templates& templates, const Migrations& migrations,
                             GuestPorts& ports, EventLog& events, Duration history);

}  // namespace caravan
