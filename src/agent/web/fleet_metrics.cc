#include "agent/web/fleet_metrics.h"

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/json/json.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using Site = std::vector<const api::Host*>;

struct Emptying {
  bool fits = false;
  uint64_t bytes = 0;
};

// The VMs are taken to be of one size, and each neighbour that gets any needs all their templates.
// Only the roomiest few are tried, so that a site of thousands costs no more than a sort.
Emptying estimate_emptying(const api::Host& host, const Site& site) {
  constexpr size_t kTried = 16;
  if (host.vms() == 0) return {.fits = true};
  const api::Census group = estimate_footprint(host);
  const uint64_t private_bytes = group.guests(0).private_pages() * kPageBytes;
  const uint64_t vm_bytes = std::max<uint64_t>(private_bytes / host.vms(), 1);
  uint64_t bytes = private_bytes;
  uint64_t places = 0;
  for (const api::Host* const other : site | std::views::take(kTried)) {
    if (other == &host || !takes_vms(*other)) continue;
    const uint64_t template_bytes = need_bytes(group, *other) - private_bytes;
    if (room_bytes(*other) < template_bytes + vm_bytes) continue;
    bytes += template_bytes;
    places += (room_bytes(*other) - template_bytes) / vm_bytes;
    if (places >= host.vms()) return {true, bytes};
  }
  return {false, host.frames_used() * kPageBytes};
}

void add_host(Scrape& scrape, const api::Host& host, const Site& site, uint64_t site_bytes_per_s) {
  const auto gauge = [&](const std::string& name, const std::string& help, double value) {
    scrape.gauge("fleet_host_" + name, help, value,
                 {{"host", host.name()}, {"site", site_of(host)}});
  };
  const auto time = [&](const std::string& name, const std::string& help, uint64_t bytes,
                        uint64_t bytes_per_s) {
    if (bytes_per_s == 0) return;
    gauge(name, help, static_cast<double>(bytes) / static_cast<double>(bytes_per_s));
  };
  const bool up = host.state() != api::Host::UNREACHABLE;
  gauge("up", "Whether the registry hears its agent.", up ? 1 : 0);
  if (!up) return;
  const Emptying emptying = estimate_emptying(host, site);
  gauge("can_be_emptied", "Whether its neighbours have room for all its VMs.",
        emptying.fits ? 1 : 0);
  gauge("drain_bytes", "About what a drain of it would move.", emptying.bytes);
  time("drain_seconds", "About how long that would take.", emptying.bytes,
       host.link_bytes_per_s() > 0 ? host.link_bytes_per_s() : site_bytes_per_s);
  gauge("can_be_saved", "Whether its disk has room for all its VMs.", host.save_fits() ? 1 : 0);
  time("save_seconds", "About how long a save of them would take.",
       host.vms() == 0 ? 0 : host.frames_used() * kPageBytes, host.save_bytes_per_s());
}

// A host that has yet to measure its link is taken to have the slowest of its neighbours'.
void add_site(Scrape& scrape, Site& site) {
  std::ranges::sort(site, std::greater(), [](const api::Host* host) {
    return std::pair(takes_vms(*host), room_bytes(*host));
  });
  uint64_t slowest = 0;
  for (const api::Host* const host : site) {
    const uint64_t rate = host->link_bytes_per_s();
    if (rate > 0 && (slowest == 0 || rate < slowest)) slowest = rate;
  }
  for (const api::Host* const host : site) add_host(scrape, *host, site, slowest);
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
  std::map<Neighbourhoods::Key, Site> sites;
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
