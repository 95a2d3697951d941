#pragma once

#include "cli/command.h"

namespace caravan {

void add_token_commands(Program& program);
void add_join_command(Program& program);

}  // namespace caravan
