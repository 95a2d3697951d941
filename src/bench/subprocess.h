#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/status.h"

namespace caravan {

// Gives its exit code, or 128 and the signal that ended it, as a shell does.
int wait_for_exit(pid_t child);

// Runs a program from $PATH to its end, and gives its standard output. A failure quotes its
// standard error.
Result<std::string> output_of(std::vector<std::string> command);

}  // namespace caravan
