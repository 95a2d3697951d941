#pragma once

// What commands do with --agent, and with a save's id in place of a migration's.

#include "cli/command.h"
#include "cli/evacuate.h"

namespace caravan {

Result<Report> drain_alone(const Program& program, const DrainFlags& flags);

struct ResumeFlags {
  std::vector<std::string> names;
  bool force = false;
};
// Whether they are paused or saved.
Result<Report> resume(const Client& client, const ResumeFlags& flags);
Result<Report> resume_alone(const Program& program, const ResumeFlags& flags);
Result<Report> set_alone(const Program& program, api::SetMigrationRequest request);

// After those of hosts, VMs and migrations.
void add_local_commands(Program& program);

}  // namespace caravan
