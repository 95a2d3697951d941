#pragma once

#include <string_view>

namespace caravan {

// A service manager may kill all that is in the agent's cgroup, so the packaged unit names another
// for the processes that outlive it. A failure, as on cgroup v1, is only reported in the name of
// `program`, since the unit's KillMode= then spares the process at a stop.
void leave_agents_cgroup(std::string_view program);

}  // namespace caravan
