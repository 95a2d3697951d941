#pragma once

// Where the VMs of a drain go, in which groups and in which order. No other file reads two of an
// order's flags together. This does no I/O.

#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "plan/site_view.h"
#include "proto/drain.pb.h"

namespace caravan {

// A group and its target.
struct Leg {
  std::string host;
  std::vector<std::string> vms;  // In the order in which they should go.
  uint64_t need_bytes = 0;       // At most.
  bool tight = false;
  // If admission finds less room than this, others have got there first, and another host is
  // better.
  uint64_t least_room_bytes = 0;
  bool only_choice = false;  // So the host is waited for if it is silent.
  api::MigrationOptions options;
};

struct DrainPlan {
  std::vector<Leg> legs;    // VMs that are in none fit nowhere.
  bool one_by_one = false;  // A leg has the link to itself, and the next waits for it.
  api::Placement placement;
};

// Whether the order leaves nothing to choose: all VMs go to one host, together.
bool is_one_migration(const api::DrainOrder& order);
// Whether the disk is the only target.
bool only_saves(const api::DrainOrder& order);
// Whether it matters which VMs are the most important.
bool goes_by_priority(const api::DrainOrder& order);
// Whether the registry can stop it, and the VMs are then safe where they are.
bool may_be_called_off(const api::DrainOrder& order);

// By VM: how many bytes a second it adds to its footprint, by writing pages that it shares.
using GrowthRates = std::map<std::string, double>;

// `rest` is the survey of the VMs that have no leg yet.
DrainPlan plan_drain(const api::DrainOrder& order, const api::Census& rest, const SiteView& site,
                     const GrowthRates& growth = {});

// The VMs that go to the disk now. It is the last choice, so it waits for the `moves_over`, unless
// a deadline would pass meanwhile. `status` is as of `elapsed` after the order. VMs that are still
// in a leg must be called back first.
VmNames plan_save(const api::DrainOrder& order, const api::Drain& status, bool moves_over,
                  Duration elapsed);

// For VMs that a plan has no leg for.
std::string why_none_fits(const std::string& source, const api::Placement& placement);

}  // namespace caravan
