#include "agent/web/fleet_metrics.h"

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/json/json.h"
#include "plan/placement.h"

namespace caravan {
namespace {

// Only the roomiest few are tried, so that a site of thousands costs no more than a sort.
void add_site(Scrape& scrape, std::vector<const api::Host*>& site) {
  constexpr size_t kTried = 8;
  std::ranges::sort(site, std::greater(), [](const api::Host* host) {
    const uint64_t taken = host->frames_used() + host->frames_reserved();
    return std::pair(takes_vms(*host), host->memory_cap_bytes() / kPageBytes - taken);
  });
  for (const api::Host* const host : site) {
    if (host->state() == api::Host::UNREACHABLE) continue;
    const api::Census group = estimate_footprint(*host);
    const auto takes_it = [&](const api::Host* other) {
      return other != host && assess(group, *other).fits();
    };
    const bool fits =
        host->vms() == 0 || std::ranges::any_of(site | std::views::take(kTried), takes_it);
    const Scrape::Labels labels = {{"host", host->name()}, {"site", site_of(*host)}};
    scrape.gauge("fleet_host_can_be_emptied", "Whether one neighbour has room for all its VMs.",
                 fits ? 1 : 0, labels);
    scrape.gauge("fleet_host_drain_bytes", "The most that a drain of it would have to move.",
                 host->vms() == 0 ? 0 : host->frames_used() * kPageBytes, labels);
  }
}

}  // namespace

void add_hosts(Scrape& scrape, const std::vector<api::Host>& hosts) {
  for (const auto state :
       {api::Host::READY, api::Host::CORDONED, api::Host::CLOSED, api::Host::UNREACHABLE}) {
    scrape.gauge("fleet_hosts", "The fleet's hosts, by their state.",
                 std::ranges::count(hosts, state, &api::Host::state),
                 {{"state", enum_name(state)}});
  }
  for (const api::Host& host : hosts) {
    if (host.cordoned_by().empty()) continue;
    scrape.gauge(
        "fleet_cordon_info", "1 for each host that is cordoned, even if it is down.", 1,
        {{"host", host.name()}, {"by", host.cordoned_by()}, {"reason", host.cordon_reason()}});
  }
  const Neighbourhoods neighbourhoods(hosts);
  std::map<Neighbourhoods::Key, std::vector<const api::Host*>> sites;
  for (const api::Host& host : hosts) sites[neighbourhoods.of(host)].push_back(&host);
  for (auto& site : sites | std::views::values) add_site(scrape, site);
}

void add_rolls(Scrape& scrape, const std::vector<api::Roll>& rolls) {
  for (const api::Roll& roll : rolls) {
    const Scrape::Labels::value_type id = {"roll", roll.id()};
    for (int number = 0; number < api::Roll::State_ARRAYSIZE; ++number) {
      const auto state = static_cast<api::Roll::State>(number);
      scrape.gauge("roll_state", "Whether the roll is in this state.",
                   roll.state() == state ? 1 : 0, {id, {"state", enum_name(state)}});
    }
    for (int number = 0; number < api::RollHost::Step_ARRAYSIZE; ++number) {
      const auto step = static_cast<api::RollHost::Step>(number);
      scrape.gauge("roll_hosts", "The roll's hosts, by their step.",
                   std::ranges::count(roll.hosts(), step, &api::RollHost::step),
                   {id, {"step", enum_name(step)}});
    }
    scrape.gauge("roll_runner_up", "Whether some process runs the roll.",
                 roll.runner_alive() ? 1 : 0, {id});
    scrape.gauge("roll_waiting_for_window",
                 "Whether its window keeps the roll from beginning hosts.",
                 roll.opens_unix_ms() != 0 ? 1 : 0, {id});
    scrape.gauge("roll_start_time_seconds", "When the roll was started, in Unix time.",
                 static_cast<double>(roll.started_unix_ms()) / 1000, {id});
  }
}

}  // namespace caravan
