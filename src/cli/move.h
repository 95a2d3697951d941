#pragma once

// Moves VMs from one host, and reports how that ended.

#include <string>
#include <vector>

#include "cli/command.h"
#include "control/placement/rule_store.h"

namespace caravan {

// Those that `drain` and `migrate` have in common.
struct MoveFlags {
  std::string destination;
  api::MigrationOptions options;
  bool dry_run = false;
  bool detach = false;
  bool ignore_rules = false;
};

struct MigrateFlags : MoveFlags {
  std::vector<std::string> vms;
};
Result<Report> migrate(const Client& client, const MigrateFlags& flags);

// Steps of both commands.
Result<HostEntry> find_destination(const Client& client, const std::string& source,
                                   const std::string& name);
GivenUp given_up_for(const api::MigrationOptions& options);
void announce_dry_run(const MoveFlags& flags);
Result<api::Migration> wait_until_recorded(const Client& client, const api::Migration& started);
Report report_move(const api::Migration& status, const MoveFlags& flags);

// caravan drain and caravan migrate.
void add_move_commands(Program& program);

}  // namespace caravan
