#pragma once

// Finds the hosts that `drain` and `migrate` are about, and moves VMs from all of them at once.

#include <string>
#include <vector>

#include "cli/move.h"
#include "control/client/hosts.h"

namespace caravan {

struct DrainFlags {
  MoveFlags move;
  std::vector<std::string> hosts;
  Selector selector;
};

struct MigrateFlags {
  MoveFlags move;
  Labels labels;
};

Result<Report> drain_hosts(const Client& client, const DrainFlags& flags);
Result<Report> migrate_vms(const Client& client, const MigrateFlags& flags);

}  // namespace caravan
