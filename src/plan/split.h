#pragma once

// Divides a group of VMs among several hosts. This does no I/O.

#include <vector>

#include "plan/rules.h"
#include "proto/fleet.pb.h"

namespace caravan {

using Split = std::vector<api::Placement::Group>;

// A division among those of `hosts` that take VMs. It parts clones only if no other fits. Of those
// that leave about the most room for growth, it is the one that keeps the most sharing. It may have
// a single part. It is empty if nothing fits, or not without breaking a rule. `bound` are the
// group's.
Split propose_split(const api::Census& group, std::vector<api::Host> hosts,
                    const Bindings& bound = {}, const RuleMap& rules = {});

}  // namespace caravan
