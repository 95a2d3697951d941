#include "lab/bench/work_kept.h"

#include <algorithm>

#include "hypervisor/simulated/scenario/step_clock.h"
#include "lab/bench/statistics.h"

namespace caravan {

Result<StepCounts> count_steps(const Testbed& testbed) {
  const Instant asked = Clock::now();
  ASSIGN_OR_RETURN(Testbed::Vms vms, testbed.list_vms());
  return StepCounts{asked + (Clock::now() - asked) / 2, std::move(vms)};
}

WorkKept work_kept(const std::vector<BenchGuest>& guests, const StepCounts& from,
                   const StepCounts& to) {
  WorkKept kept;
  std::vector<double> shares;
  for (const BenchGuest& guest : guests) {
    const uint64_t first = from.vms.at(guest.name()).steps();
    const uint64_t done = std::max(to.vms.at(guest.name()).steps(), first) - first;
    const uint64_t due = StepClock(guest.workload).steps_due(first, to_seconds(to.at - from.at));
    shares.push_back(done >= due ? 1 : static_cast<double>(done) / static_cast<double>(due));
    if (shares.back() > kept.min) continue;
    kept.min = shares.back();
    kept.worst_guest = guest.name();
  }
  if (!shares.empty()) kept.median = quantile(shares, 0.5);
  return kept;
}

}  // namespace caravan
