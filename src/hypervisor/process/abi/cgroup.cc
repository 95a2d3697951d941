#include "hypervisor/process/abi/cgroup.h"

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "base/status.h"

namespace caravan {

void leave_agents_cgroup(std::string_view program) {
  const char* const cgroup = ::secure_getenv("CARAVAN_VM_CGROUP");
  if (cgroup == nullptr) return;
  std::ofstream processes(std::filesystem::path(cgroup) / "cgroup.procs");
  if (processes << 0 << std::flush) return;
  std::cerr << program << ": " << os_error("cannot enter the cgroup {}", cgroup).message() << '\n';
}

}  // namespace caravan
