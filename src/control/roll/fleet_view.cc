#include "control/roll/fleet_view.h"

#include <algorithm>
#include <ranges>

#include "base/ids.h"
#include "control/client/parallel.h"
#include "control/placement/rule_store.h"
#include "control/placement/site.h"
#include "plan/placement.h"

namespace caravan {
namespace {

constexpr Duration kInterval = 2s;
// What a task saw of a host is newer than what the registry says, for about this long.
constexpr Duration kFiguresLag = 2s;
constexpr Duration kLivenessLag = 6s;
// No host begins by older figures, as it otherwise would after an outage.
constexpr Duration kOldestReading = 15s;

}  // namespace

// With rules this reads every VM, so a large fleet's are read less often.
Status FleetView::refresh(const api::Roll& roll) {
  RETURN_IF_ERROR(refresh_hosts(roll));
  surveying_.remove_if([&](Errand<Surveyed>& errand) {
    const bool done = errand.is_done();
    if (done) take_surveys(errand);
    return done;
  });
  const Instant began = Clock::now();
  if (began < next_rules_) return ok();
  ASSIGN_OR_RETURN(rules, read_rule_map(client_));
  next_rules_ = began + std::max(kInterval, 20 * (Clock::now() - began));
  return ok();
}

// A busy host's figures can be any time late, and a full host would then pass for a spare. So
// where the registry counts other VMs than were `seen`, the host's agent decides.
FleetView::Reading FleetView::read_hosts(const Client& client, const Fleet& seen, Instant began) {
  Reading reading{read_fleet(client), began};
  reading.took = Clock::now() - began;
  if (!reading.published.ok()) return reading;
  std::vector<api::Host> doubted;
  for (const auto& [name, host] : *reading.published) {
    if (host.state() != api::Host::UNREACHABLE && seen.contains(name) &&
        seen.at(name).vms() != host.vms())
      doubted.push_back(host);
  }
  for (const api::Host& live :
       map_in_parallel(doubted, [&](const api::Host& host) { return ask_agent(client, host); })) {
    const bool silent = live.state() == api::Host::UNREACHABLE;
    reading.published->at(live.name()) = silent ? seen.at(live.name()) : live;
    reading.behind.insert(live.name());
  }
  return reading;
}

Status FleetView::refresh_hosts(const api::Roll& roll) {
  if (!reading_ && Clock::now() < next_hosts_) return ok();
  if (!reading_) {
    const Instant now = Clock::now();
    Fleet seen;
    for (const auto& [name, until] : seen_until_) {
      const auto known = fleet.find(name);
      if (known != fleet.end() && known->second.state() != api::Host::UNREACHABLE && until <= now)
        seen.insert(*known);
    }
    reading_.emplace(
        [&client = client_, seen = std::move(seen), now] { return read_hosts(client, seen, now); });
  }
  const bool may_go_on =
      fleet.size() >= kLargeFleet && Clock::now() < hosts_read_at_ + kOldestReading;
  if (may_go_on && !reading_->is_done()) return ok();
  Reading reading = reading_->take();
  reading_.reset();
  RETURN_IF_ERROR(reading.published.status());
  const Duration pause = std::clamp(5 * reading.took, kInterval, kLivenessLag);
  take_hosts(roll, std::move(reading));
  next_hosts_ = Clock::now() + pause;
  return ok();
}

void FleetView::take_hosts(const api::Roll& roll, Reading reading) {
  Fleet& published = *reading.published;
  hosts_read_at_ = reading.began;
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
    const auto seen = seen_until_.find(name);
    if (seen != seen_until_.end() && reading.began < seen->second && fleet.contains(name)) continue;
    if (!reading.behind.contains(name)) seen_until_.erase(name);
    fleet[name] = std::move(host);
  }
  deleted = std::move(gone);
  for (const std::string& name : deleted) {
    fleet[name].set_name(name);
    fleet[name].set_state(api::Host::UNREACHABLE);
  }
  forget_stale_surveys();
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
  awaited_.erase(host.name());
  fleet[host.name()] = host;
  seen_until_[host.name()] =
      Clock::now() + (host.state() == api::Host::UNREACHABLE ? kLivenessLag : kFiguresLag);
}

bool FleetView::survey(const std::vector<std::string>& names) {
  Fleet hosts;
  for (const std::string& name : names) {
    if (!awaited_.contains(name)) hosts.emplace(name, fleet.at(name));
  }
  if (hosts.empty()) return false;
  const auto keys = hosts | std::views::keys;
  const std::vector<std::string> asked(keys.begin(), keys.end());
  Errand<Surveyed>& errand = surveying_.emplace_back([&client = client_, hosts, asked]() mutable {
    Surveys found = survey_hosts(client, hosts, asked);
    return Surveyed{std::move(hosts), std::move(found)};
  });
  for (const std::string& name : asked) awaited_[name] = &errand;
  if (fleet.size() >= kLargeFleet) return false;
  take_surveys(errand);
  surveying_.pop_back();
  return true;
}

void FleetView::take_surveys(Errand<Surveyed>& errand) {
  Surveyed found = errand.take();
  for (const auto& [name, host] : found.hosts) {
    const auto awaited = awaited_.find(name);
    if (awaited == awaited_.end() || awaited->second != &errand) continue;
    note_seen(host);
    when_surveyed_[name] = {host.vms(), host.frames_used()};
    surveys[name] = std::move(found.surveys[name]);
  }
}

}  // namespace caravan
