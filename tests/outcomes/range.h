#pragma once

// Drains drawn from the whole range of hosts and links, each run in every mode and judged.

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "outcomes/drain.h"
#include "outcomes/verdict.h"

namespace caravan::sim {

struct Draw {
  Drain drain;  // In the default mode.
  std::string scenario;
  std::string conditions;
};

// Guests are as small as it takes to keep a draw to a second or so of processor time.
Result<Draw> draw_drain(uint64_t seed);
// Many forks, some of them nested, of which a few do most of the writing. The link is inside the
// target, up to its fastest.
Result<Draw> draw_crowd(uint64_t seed);
// A few large guests that write in bursts, with busy clients, on hosts that may be starved.
Result<Draw> draw_giants(uint64_t seed);
// A few large guests and some middling ones, among up to 300 small ones.
Result<Draw> draw_mixed(uint64_t seed);
// A crowd for every third seed, and giants for every tenth of the others.
Result<Draw> draw_any(uint64_t seed);
using Drawer = Result<Draw> (*)(uint64_t seed);

struct Survey {
  std::string to_string() const;

  uint64_t draws = 0;
  uint64_t inside_target = 0;
  std::map<Complaint::Kind, std::vector<uint64_t>> failures;  // With their seeds.
};

// It prints a line for each draw, and one for each complaint.
Survey survey_range(Drawer drawer, uint64_t first_seed, uint64_t draws, unsigned jobs);

}  // namespace caravan::sim
