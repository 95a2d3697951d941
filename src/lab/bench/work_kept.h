#pragma once

// Steps done over steps due.

#include <string>

#include "lab/bench/testbed.h"

namespace caravan {

struct StepCounts {
  Instant at;
  Testbed::Vms vms;
};

Result<StepCounts> count_steps(const Testbed& testbed);

// Over all guests: movers, stayers and residents. A guest with nothing due has kept it all.
struct WorkKept {
  double min = 1;
  double median = 1;
  std::string worst_guest;
};

WorkKept work_kept(const std::vector<BenchGuest>& guests, const StepCounts& from,
                   const StepCounts& to);

}  // namespace caravan
