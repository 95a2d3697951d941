#include "agent/web/fleet_metrics.h"

#include <algorithm>

#include "base/json/json.h"

namespace caravan {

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
