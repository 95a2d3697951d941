#pragma once

// Lets a test stop an agent at an exact point of a migration, however briefly it would be there.
//
// It does nothing unless CARAVAN_FAULT_POINTS names a folder. Then the agent logs each point that
// it passes, and if the folder has a file of that name, removes the file and stops itself with
// SIGSTOP. The test does its worst, and sends SIGCONT.

#include <string_view>

namespace caravan {

bool fault_points_enabled();
void fault_point(std::string_view name);

}  // namespace caravan
