#pragma once

// Where a group of VMs can go. This does no I/O, and only advises: admission at the destination
// has the exact figures and the last word.
//
// A group is given as its survey. Some of its guests need their private pages, and at most the
// pools that any of them draws on.

#include <string>
#include <tuple>
#include <vector>

#include "control/fleet/rules.h"
#include "proto/agent.pb.h"
#include "proto/fleet.pb.h"

namespace caravan {

// Hosts with the same `site` label, or with none, are neighbours.
const std::string& site_of(const api::Host& host);

// Whether the group fits on `host`, and why. Of a template that the host has only part of, that is
// taken to be the part that the group maps.
api::Placement::Candidate assess(const api::Census& group, const api::Host& host);
// The frames that it needs there, in bytes, by the same reckoning.
uint64_t need_bytes(const api::Census& group, const api::Host& host);

// How a host stands as the destination; less is better. The best one fits, needs the least sent,
// takes no other drain, and has the most room. Near ties fall differently for each `source`, so
// that drains which start together spread out.
using Rating = std::tuple<api::Host::State, uint64_t, uint64_t, bool, uint64_t, uint64_t>;
Rating rate(const api::Census& group, const api::Host& host, const std::string& source);
// Sorts hosts by it.
void rank(std::vector<api::Host>& hosts, const api::Census& group, const std::string& source);

// Divides a group among the ready ones of `hosts`, keeping together the VMs that share the most.
// Empty if even that does not fit, or not without breaking a rule. `bound` are the group's.
std::vector<api::Placement::Group> propose_split(const api::Census& group,
                                                 std::vector<api::Host> hosts,
                                                 const Bindings& bound = {},
                                                 const RuleMap& rules = {});

// What a host's figures suggest of its VMs' footprint, without a survey. It errs on the high side.
api::Census estimate_footprint(const api::Host& host);

}  // namespace caravan
