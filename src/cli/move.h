#pragma once

// Moves VMs from one host, and reports how that ended.

#include <string>
#include <vector>

#include "cli/command.h"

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
};

Result<Report> drain(const Client& client, const MoveFlags& flags);
Result<Report> migrate(const Client& client, MoveFlags flags);

// caravan drain and caravan migrate.
void add_move_commands(Program& program);

}  // namespace caravan
