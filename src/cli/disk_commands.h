#pragma once

#include "cli/command.h"

namespace caravan {

// caravan vm stop, start, reboot and export.
void add_disk_commands(Program& program, CLI::App& vm_group);

}  // namespace caravan
