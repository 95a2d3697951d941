#pragma once

#include <CLI/CLI.hpp>

namespace caravan {

// Adds `--config FILE` to a command. The file is TOML, and its keys are the flags of that command
// and of the program, with '_' for '-', so the two cannot drift apart. A table stands for a flag
// that takes KEY=VALUE. The command line and the environment win over the file.
void add_config_file(CLI::App& command);

}  // namespace caravan
