#pragma once

// Which hosts of a roll go next, and where to. It does no I/O.
//
// Hosts move in chains: a spare is serviced first, takes a full host's VMs, and that host is the
// next spare. So a site has as many drains at once as it has spares, each VM moves once, and every
// group ends on a host of its own.
//
// A drain that would leave its VMs short of room to grow, and shorter than they are, comes last.
// So does that of a host which an operator has cordoned, since it leaves no spare.
//
// Only a site that cannot go on otherwise doubles two groups up on one host, which makes a spare.
// If no group fits beside another, one is split among several hosts. When the site is through,
// refills part the groups that are still mixed, and put a split one together again. A host
// that has saved some of its VMs leaves no spare, so it gets the others back at once.

#include <string>
#include <vector>

#include "control/roll/roll.h"
#include "plan/drain_plan.h"

namespace caravan {

struct Turn {
  enum class Kind { kDrain, kRefill };

  std::string host;
  // Empty if the host has no VMs, or if they seem to fit on no one host and waiting cannot help.
  // Then `plan_for_roll` has the last word.
  std::string destination;
  Kind kind = Kind::kDrain;
  bool tight = false;  // The VMs are expected to outgrow the destination.
  // Of a refill: the mixed host from which `host` takes VMs, and their home.
  std::string source;
  std::string home;
};

struct Turns {
  std::vector<Turn> turns;
  std::vector<std::string> to_survey;  // At sites where the hosts' figures do not settle it.
};

// No two turns, earlier ones included, share a host or a destination. So that no write grows with
// the fleet, there are at most so many.
inline constexpr int64_t kMostTurnsAtOnce = 128;
Turns next_turns(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules, int64_t now_ms,
                 const Surveys* surveys = nullptr, const MixFinder& find_mixes = {});

// The order that a host gets in its turn. Without a destination it is split, if it must be.
api::DrainOrder order_for_roll(const std::string& destination);
// What its agent is expected to make of that one.
DrainPlan plan_for_roll(const api::Census& group, const SiteView& site, bool to_disk = false);
// For such a plan that has no legs. RESOURCE_EXHAUSTED if waiting for a neighbour would not help.
Status why_stranded(const SiteView& site, const DrainPlan& plan);

// Whether a rule keeps one of these VMs on `host`.
bool is_held(const RuleMap& rules, const std::string& host, const VmNames& vms);

// The drains that wait only for the roll's limits on the whole fleet, and have their spares. There
// are at most as many as can begin at once.
std::vector<Turn> upcoming_drains(api::Roll roll, const Fleet& fleet, const RuleMap& rules,
                                  int64_t now_ms);

}  // namespace caravan
