#pragma once

// The moves that even out a site. This does no I/O. See journal/rebalance.md.
//
// A host's *share* is the part of its cap that it uses, and the site's is that of all the caps. A
// host is *in balance* if its share is within `kBalanceBand` of the site's. One whose VMs wait for
// memory must also have that much of its cap free, or else be no fuller than the site.

#include <string>
#include <vector>

#include "plan/layout.h"
#include "plan/rules.h"

namespace caravan {

inline constexpr double kBalanceBand = 0.05;

// Hosts that can give and take VMs, and a survey of each that has any.
struct SiteLayout {
  Fleet hosts;
  Surveys surveys;
  RuleMap rules;
};

// One migration.
struct Shift {
  std::string from;
  std::string to;
  VmNames vms;
  uint64_t bytes = 0;  // That it is expected to send.
};

double share_of(const api::Host& host);
double share_of(const Fleet& site);
bool is_in_balance(const api::Host& host, double site_share);

// Plays the move, and gives the bytes that it sends.
uint64_t play(const Shift& shift, SiteLayout& site);

// Each fits and keeps the rules once those before it are made. After all of them, the plan is
// empty.
std::vector<Shift> plan_balance(SiteLayout site);

}  // namespace caravan
