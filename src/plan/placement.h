#pragma once

// Where a group of VMs can go. This does no I/O, and only advises: admission at the destination
// has the exact figures and the last word.
//
// A group is given as its survey. Some of its guests need their private pages, and at most the
// pools that any of them draws on.

#include <algorithm>
#include <ranges>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "plan/growth.h"
#include "plan/rules.h"
#include "proto/agent.pb.h"
#include "proto/fleet.pb.h"

namespace caravan {

// Its `site` label. Empty if it has none.
const std::string& site_of(const api::Host& host);

// Hosts with the same site are neighbours. A host that has none could be anywhere, so it has no
// neighbours, unless no host of the fleet has one.
class Neighbourhoods {
 public:
  template <std::ranges::range Hosts>
  explicit Neighbourhoods(const Hosts& fleet)
      : has_sites_(std::ranges::any_of(
            fleet, [](const api::Host& host) { return !site_of(host).empty(); })) {}

  bool is_alone(const api::Host& host) const { return has_sites_ && site_of(host).empty(); }
  // The same for neighbours, and only for them.
  using Key = std::pair<std::string, std::string>;
  Key of(const api::Host& host) const { return {site_of(host), is_alone(host) ? host.name() : ""}; }

 private:
  bool has_sites_;
};

// Whether it is ready, and of this release.
bool takes_vms(const api::Host& host);

// Whether the group fits on `host`, and why. Of a template that the host has only part of, that is
// taken to be the part that the group maps.
api::Placement::Candidate assess(const api::Census& group, const api::Host& host);
// The frames that it needs there, in bytes, by the same reckoning.
uint64_t need_bytes(const api::Census& group, const api::Host& host);
// The most frames of a pool that the host may lack, whichever part of it the host has.
uint64_t most_frames_lacking(const api::Census::Pool& pool, const api::Host& host);
// What the host would have left for growth, with the group on it.
Headroom headroom_with(const api::Census& group, const api::Host& host);

// How a host stands as the destination; less is better. The best one fits, makes nothing give
// way, leaves room for growth, needs the least sent, takes no other drain, and has the most room.
// Near ties fall differently for each `source`, so that drains which start together spread out.
using Rating =
    std::tuple<api::Host::State, uint64_t, bool, uint32_t, uint64_t, bool, uint64_t, uint64_t>;
Rating rate(const api::Census& group, const api::Host& host, const std::string& source);
// Sorts hosts by it.
void rank(std::vector<api::Host>& hosts, const api::Census& group, const std::string& source);

// What a host's figures suggest of its VMs' footprint, without a survey. It errs on the high side.
api::Census estimate_footprint(const api::Host& host);

}  // namespace caravan
