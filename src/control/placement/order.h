#pragma once

// Gives a host's agent the order to drain it, with all that only an operator may read: the rules,
// the priorities and the neighbours' figures of this moment. The rest is the agent's alone.

#include <set>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/placement/rule_store.h"
#include "proto/drain.pb.h"

namespace caravan {

struct Wish {
  std::string source;
  api::DrainOrder order;  // Without what `give_order` adds. Its deadline counts from `since`.
  Instant since = Clock::now();
  std::set<std::string> shunned;  // Neighbours that are to take nothing.
  // A dry run takes no room, so a later one must be told of it. In bytes, by host.
  std::map<std::string, uint64_t> pretended;
  bool ignore_rules = false;
  GivenUp given_up;  // Once it says so, nothing more is started or waited for.
  // Sees each order just before the agent does. An error stops it.
  std::function<Status(const api::DrainOrder&)> before_sending;
};

struct GivenOrder {
  api::Drain drain;
  std::vector<api::Host> neighbours;
  // While it is kept, VMs that a rule keeps apart from others can get further legs.
  std::shared_ptr<Clearance> clearance;
  std::vector<std::string> unranked;  // VMs whose label `priority` is no whole number.
};

// It returns once the VMs' hosts have answered, or else once a named destination has been asked.
// If a rule forbids the drain, it has one leg, which is REFUSED.
Result<GivenOrder> give_order(const Client& client, const Wish& wish);

// The status of an order that has this one leg.
api::Drain drain_of(api::Migration leg);

// The best for a group like the source's first. The best few are asked for their figures, if `ask`.
Result<std::vector<api::Host>> read_neighbours(const Client& client, const api::Host& source,
                                               bool ask = true);

}  // namespace caravan
