#pragma once

// Which VMs a roll has put together. It does no I/O.
//
// A *doubling* says only which VMs two hosts had when a drain was about to join them. That stays
// true whether or not the drain happens, so it is never corrected. Whether the two
// groups share a host is worked out from where their VMs are now.

#include <map>
#include <string>
#include <vector>

#include "plan/layout.h"
#include "proto/fleet.pb.h"

namespace caravan {

struct Doubling {
  struct Group {
    std::string home;
    std::map<std::string, std::string> hosts;  // Of those of its VMs that are left, by their names.
  };

  Group brought;
  Group found;
};
using Doublings = std::vector<Doubling>;  // The oldest first.

// A host that is split has fewer VMs for each of its drains. They all bring parts of one group.
void add_doubling(Doublings& doublings, Doubling next);

// A host that has VMs of both groups of a doubling.
struct Mix {
  struct Part {
    std::string home;
    VmNames vms;
    // How many more of its group other hosts have. Empty if to join those could make another mix.
    std::map<std::string, size_t> elsewhere;
  };

  std::string host;
  Part brought;
  Part found;
};
using Mixes = std::vector<Mix>;

// The newest first. A host may have several, and then a part of a later one may hold an earlier
// one.
Mixes mixes_of(const Doublings& doublings);

// What a host that is being refilled is to take.
struct Refill {
  VmNames vms;                             // None if they are no longer mixed on its source.
  const Doubling::Group* group = nullptr;  // Theirs, of which some may have come already.
};
Refill refill_of(const Doublings& doublings, const api::RollHost& host);

}  // namespace caravan
