#include "control/roll/fleet_view.h"

#include <algorithm>
#include <ranges>

#include "base/ids.h"
#include "control/placement/rule_store.h"
#include "control/placement/site.h"
#include "plan/placement.h"

namespace caravan {
namespace {

constexpr Duration kInterval = 2s;
// What a task saw of a host is newer than what the registry says, for about this long.
constexpr Duration kFiguresLag = 2s;
constexpr Duration kLivenessLag = 6s;

}  // namespace

// With rules this reads every VM, so a large fleet's are read less often.
Status FleetView::refresh(const api::Roll& roll) {
  if (Clock::now() >= next_hosts_) RETURN_IF_ERROR(refresh_hosts(roll));
  const Instant began = Clock::now();
  if (began < next_rules_) return ok();
  ASSIGN_OR_RETURN(rules, read_rule_map(client_));
  next_rules_ = began + std::max(kInterval, 20 * (Clock::now() - began));
  return ok();
}

Status FleetView::refresh_hosts(const api::Roll& roll) {
  const Instant began = Clock::now();
  ASSIGN_OR_RETURN(Fleet published, read_fleet(client_));
  const Duration reading = Clock::now() - began;
  std::set<std::string> gone;
  for (const api::RollHost& member : roll.hosts()) {
    if (!published.contains(member.name())) gone.insert(member.name());
  }
  if (fleet.empty()) {  // An operator may have made or moved VMs a moment ago.
    for (const auto& [name, host] : with_live_figures(client_, published)) {
      if (host.state() != api::Host::UNREACHABLE) note_seen(host);
    }
  }
  std::erase_if(fleet, [&](const auto& known) { return !published.contains(known.first); });
  for (auto& [name, host] : published) {
    if (Clock::now() >= seen_until_[name] || !fleet.contains(name)) fleet[name] = std::move(host);
  }
  deleted = std::move(gone);
  for (const std::string& name : deleted) {
    fleet[name].set_name(name);
    fleet[name].set_state(api::Host::UNREACHABLE);
  }
  forget_stale_surveys();
  // No host begins meanwhile, so a large fleet is read less often.
  next_hosts_ = Clock::now() + std::clamp(20 * reading, kInterval, kLivenessLag);
  return ok();
}

// One holds until its host has other VMs, or they have grown by a hundredth of its cap.
void FleetView::forget_stale_surveys() {
  std::erase_if(surveys, [&](const auto& entry) {
    const auto known = fleet.find(entry.first);
    if (known == fleet.end()) return true;
    const api::Host& host = known->second;
    const Size then = when_surveyed_.at(entry.first);
    return host.vms() != then.vms ||
           host.frames_used() > then.frames + host.memory_cap_bytes() / kPageBytes / 100;
  });
}

void FleetView::note_seen(const api::Host& host) {
  surveys.erase(host.name());
  fleet[host.name()] = host;
  seen_until_[host.name()] =
      Clock::now() + (host.state() == api::Host::UNREACHABLE ? kLivenessLag : kFiguresLag);
}

void FleetView::survey(const std::vector<std::string>& names) {
  for (auto& [name, group] : survey_hosts(client_, fleet, names)) {
    const api::Host host = fleet.at(name);
    note_seen(host);
    when_surveyed_[name] = {host.vms(), host.frames_used()};
    surveys[name] = std::move(group);
  }
}

}  // namespace caravan
