#include "control/placement/site.h"

#include "control/client/parallel.h"
#include "plan/placement.h"

namespace caravan {
namespace {

Result<Fleet> read_picked(const Client& client, const HostPick& pick) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, published_hosts(client, pick));
  Fleet fleet;
  for (api::Host& host : hosts) fleet[host.name()].Swap(&host);
  return fleet;
}

}  // namespace

Result<Fleet> read_fleet(const Client& client) { return read_picked(client, {}); }

Result<Fleet> read_neighbourhood(const Client& client, const std::string& host) {
  ASSIGN_OR_RETURN(const HostEntry entry, client.host(host));
  const api::Host self = as_published(entry);
  ASSIGN_OR_RETURN(Fleet fleet, read_picked(client, {.neighbours_of = host}));
  const Neighbourhoods sites(fleet | std::views::values);
  std::erase_if(fleet, [&](const auto& other) { return sites.of(other.second) != sites.of(self); });
  return fleet;
}

Fleet with_live_figures(const Client& client, Fleet fleet) {
  if (fleet.size() > kMostHostsAsked) return fleet;
  std::vector<api::Host> alive;
  for (const api::Host& host : fleet | std::views::values) {
    if (host.state() != api::Host::UNREACHABLE) alive.push_back(host);
  }
  for (api::Host& host :
       map_in_parallel(alive, [&](const api::Host& each) { return ask_agent(client, each); }))
    fleet[host.name()].Swap(&host);
  return fleet;
}

Surveys survey_hosts(const Client& client, Fleet& fleet, const std::vector<std::string>& names) {
  auto answers = map_in_parallel(names, [&](const std::string& name) {
    const api::Host& known = fleet.at(name);
    const AgentClient agent = client.agent(known);  // The calls share its connection.
    api::Host host = ask_agent(client, known);
    api::Census group;
    if (host.state() != api::Host::UNREACHABLE) group = agent.survey({}).value_or(api::Census());
    return std::pair(std::move(host), std::move(group));
  });
  Surveys surveys;
  for (auto& [host, group] : answers) {
    surveys[host.name()] = std::move(group);
    fleet[host.name()].Swap(&host);
  }
  return surveys;
}

}  // namespace caravan
