#pragma once

// Moves VMs from one host, and reports how that ended.

#include <string>
#include <vector>

#include "cli/command.h"
#include "control/fleet/drain.h"

namespace caravan {

struct MoveFlags {
  std::string source;  // Only a drain names it.
  std::string destination;
  std::vector<std::string> vms;  // For a drain, those that stay.
  api::MigrationOptions options;
  bool dry_run = false;
  bool detach = false;
  bool split = false;
  bool ignore_rules = false;

  // For one of several moves at once.
  bool shows_progress = true;
  Evacuation among;
  std::function<void()> on_placed;  // Once its destinations have answered.
};

Result<Report> drain(const Client& client, const MoveFlags& flags);
Result<Report> migrate(const Client& client, const MoveFlags& flags);

// caravan drain and caravan migrate.
void add_move_commands(Program& program);

}  // namespace caravan
