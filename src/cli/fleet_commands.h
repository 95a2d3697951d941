#pragma once

// What the files of `caravan fleet` have in common.

#include <string>

#include "cli/command.h"

namespace caravan {

// Asks at the terminal. Anything but a yes is a no.
bool agrees_to(const std::string& question);

void add_rebalance(Program& program, CLI::App& group);

}  // namespace caravan
