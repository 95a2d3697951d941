#include "hypervisor/qemu/abi/mappings.h"

#include <algorithm>
#include <fstream>

namespace caravan::qemu {
namespace {

constexpr uint32_t kQemusOwn = 2000;  // For its libraries, its threads and its heap.

}  // namespace

void extend(std::vector<Run>& runs, uint32_t page, uint32_t frame) {
  const auto continues = [&](const Run& run) {
    return run.page + run.count == page && frame == (run.frame == 0 ? 0 : run.frame + run.count);
  };
  if (runs.empty() || !continues(runs.back())) runs.push_back({page, 0, frame});
  ++runs.back().count;
}

std::vector<Run> mappings_for(std::span<const Run> shared, uint32_t frames) {
  std::vector<Run> mappings;
  for (const Run& run : shared) {
    if (run.frame == 0) continue;
    if (!mappings.empty()) {
      // It goes on as far as it can, since a gap would count as one more.
      Run& last = mappings.back();
      last.count = std::min(run.page - last.page, frames - last.frame);
      if (run.frame - last.frame == run.page - last.page) {
        last.count += run.count;
        continue;
      }
    }
    mappings.push_back(run);
  }
  return mappings;
}

uint32_t most_mappings() {
  uint32_t limit = 0;
  std::ifstream("/proc/sys/vm/max_map_count") >> limit;
  return std::max(limit, kQemusOwn) - kQemusOwn;
}

Status check_mappings(uint64_t needed) {
  const uint32_t most = most_mappings();
  if (needed <= most) return ok();
  return error(Code::kFailedPrecondition,
               "its shared pages are so scattered that QEMU would need {} mappings, and may have "
               "{}; raise the sysctl vm.max_map_count to {} or more",
               needed, most, 2 * needed);
}

}  // namespace caravan::qemu
