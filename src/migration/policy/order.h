#pragma once

// The order in which guests go when their host may not last until all have gone.

#include <cstdint>
#include <vector>

#include "base/per_guest.h"

namespace caravan::policy {

// What some guests have to send. Those that draw on one pool are taken to have as much of it in
// common as their figures allow.
struct Sharing {
  struct Draw {
    uint32_t pool = 0;
    uint64_t frames = 0;
  };
  struct Guest {
    int64_t priority = 0;
    uint64_t private_frames = 0;
    std::vector<Draw> draws;
    double growth = 0;  // The frames that it splits while the link carries one.
  };
  struct Pool {
    bool is_template = false;
  };

  PerGuest<Guest> guests;
  std::vector<Pool> pools;
};

// A *family* shares frames that are no template's, as forks do. It goes by its first guest's index.
PerGuest<GuestIndex> families(const Sharing& sharing);

// The highest priority goes first. Among equals, each family goes together, and the one that costs
// the fewest frames for each guest goes first, as does the cheapest guest within it. A guest costs
// its private frames, and its part of the shared ones that nobody before it has brought. What it
// splits while it waits holds up the others, so it counts for more than one guest by as much.
std::vector<GuestIndex> order_of_turns(const Sharing& sharing);

}  // namespace caravan::policy
