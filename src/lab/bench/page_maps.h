#pragma once

// Which frames guests and templates map, as the benchmark finds out for itself.

#include <array>
#include <cstdint>
#include <map>
#include <string>

#include "lab/bench/sharing_check.h"
#include "lab/bench/testbed.h"

namespace caravan {

Result<PageMap> page_map_of(const BenchHost& host, const std::string& guest, uint32_t pages);

using PageMaps = std::map<std::string, PageMap>;  // By name.

// The maps as they were before any guest took a step.
struct Baseline {
  PageMaps guests;
  std::array<PageMaps, 2> templates;  // Those that each host holds.
};

// The guests must be paused.
Result<Baseline> take_baseline(const Testbed& testbed);

// What the group needs on the destination.
struct Footprint {
  uint64_t bytes = 0;           // As scenarios/README.md defines it.
  uint64_t unshared_bytes = 0;  // With a frame for every page.
};

// The guests may be running. Splits only add to a footprint, so this is never more than it will be
// when a drain starts a moment later, and the floor that follows from it does not flatter.
Result<Footprint> measure_footprint(const Testbed& testbed, const Baseline& baseline);

}  // namespace caravan
