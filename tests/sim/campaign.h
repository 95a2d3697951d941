#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace caravan::sim {

// Many seeds, each in a process of its own: a broken invariant then ends only that seed, and what
// its killed agents held goes with it.
struct Campaign {
  struct Findings {
    uint64_t seeds = 0;
    uint64_t digest = 0;                       // Of all that happened, in whatever order seeds ran.
    std::map<uint64_t, std::string> failures;  // By seed.
    std::map<std::string, uint64_t> paths;     // How many seeds reached each.

    // Those that the simulator is meant to reach, and did not.
    std::vector<std::string> missed_paths() const;
  };

  Findings run() const;

  uint64_t from = 1;
  uint64_t seeds = 1;
  unsigned jobs = 1;
  size_t most_failures = 10;  // It stops early after so many.
  bool saves = false;
  bool random_planner = false;  // See random_planner.h.
  bool trace = false;
};

}  // namespace caravan::sim
