#pragma once

// The default mode against the fixed ones, on a host and a link that are drawn at random.

#include <cstdint>
#include <string>

#include "outcomes/drain.h"

namespace caravan::sim {

struct Contest {
  std::string conditions;
  Duration stall_limit{};  // What is promised on this link.
  Figures automatic;
  Figures precopy;
  Figures relay;

  // Whether a drain committed within the stall limit, and with 95% of the work apart from what a
  // cut costs.
  bool sound(const Figures& figures) const;
  // The default's time over that of the quicker fixed mode that is sound, or 0 if neither is.
  double over_best() const;
  std::string to_string() const;
};

Result<Contest> hold_contest(uint64_t seed);

}  // namespace caravan::sim
