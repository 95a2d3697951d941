#pragma once

// Which VMs go to which neighbour when their host has a deadline. This does no I/O, and only
// advises: admission at each destination has the last word.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "migration/policy/link_gauge.h"
#include "proto/model.pb.h"

namespace caravan {

// A neighbour that may take VMs.
struct Refuge {
  api::Host host;
  uint64_t room_bytes = 0;  // For all VMs of this drain, those that it has taken included.
  double bytes_per_s = 0;   // Of its own link. 0 if it shares one with the others.
};

// Of refuges whose links were measured side by side, as many as the source can send to at full
// speed, if that is two or more. The first had `alone_bytes_per_s` by itself.
std::vector<Refuge> with_own_links(std::vector<Refuge> refuges, double alone_bytes_per_s);

struct DeadlinePlan {
  struct Group {
    std::string destination;
    std::vector<std::string> vms;
    uint64_t need_bytes = 0;  // For all VMs of this drain that go there.
  };

  std::vector<Group> groups;
  std::vector<std::string> left_out;     // The highest priority first.
  std::map<std::string, double> sent_s;  // For each that goes. 0 unless links are their own.
};

struct DeadlineFacts {
  api::Census group;  // A VM does not go to a host that is among its `refused_by`.
  std::map<std::string, int64_t> priorities;
  std::vector<Refuge> refuges;                // The best first.
  std::map<std::string, std::string> placed;  // The VMs that have a host already.
  std::vector<std::string> leaving;           // Migrations from the host that etcd has as open.
  bool has_arrivals = false;                  // They are not in `group`.
  double seconds_left = 0;
  double pages_per_s = policy::assumed_pages_per_s(0);  // Of the link, to foresee growth by.

  int64_t priority_of(const std::string& vm) const {
    return priorities.contains(vm) ? priorities.at(vm) : 0;
  }
};

// All go to one host, if any has the room and the links are not their own. Otherwise VMs choose in
// the order of their turns, so those of the lowest priority are the first to find no room. A family
// goes whole where it can, and room is left for the VMs to grow on the way.
DeadlinePlan plan_for_deadline(const DeadlineFacts& facts);

}  // namespace caravan
