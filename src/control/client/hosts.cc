#include "control/client/hosts.h"

#include <algorithm>
#include <thread>

#include "base/ids.h"
#include "control/client/parallel.h"

namespace caravan {
namespace {

// Adds what the registry says of a host to `figures`, which are empty if there are none.
api::Host with_figures(const api::Host& known, api::Host figures) {
  figures.set_name(known.name());
  set_state(figures, known.state());
  figures.set_cordoned_by(known.cordoned_by());
  figures.set_cordon_reason(known.cordon_reason());
  figures.set_version(known.version());
  figures.set_address(known.address());
  *figures.mutable_labels() = known.labels();
  figures.set_memory_cap_bytes(known.memory_cap_bytes());
  figures.set_incarnation(known.incarnation());
  return figures;
}

}  // namespace

bool matches(const api::Host& host, const Selector& selector) {
  return has_labels({host.labels().begin(), host.labels().end()}, selector);
}

Result<std::vector<api::Host>> published_hosts(const Client& client, const HostPick& pick) {
  ASSIGN_OR_RETURN(const std::vector<HostEntry> entries, find_hosts(client.store(), pick));
  std::vector<api::Host> hosts(entries.size());
  std::ranges::transform(entries, hosts.begin(), as_published);
  return hosts;
}

// A dead agent's port refuses at once, and the registry soon stops hearing a frozen one.
Result<api::Host> await_agent(const Client& client, const AgentClient& agent,
                              const std::function<bool()>& given_up) {
  const Instant began = Clock::now();
  Result<api::Host> figures = agent.get_host();
  if (client.is_direct() || Clock::now() - began < AgentClient::kAnswerTimeout / 2) return figures;
  const Instant limit = began + allowance_for();
  for (Result<api::Host> again = figures;
       absl::IsUnavailable(again.status()) && Clock::now() < limit && !(given_up && given_up()) &&
       client.registry().is_alive(agent.host()).value_or(false);
       std::this_thread::sleep_for(100ms)) {
    again = agent.within(limit - Clock::now()).await_host();
    if (again.ok()) return again;
  }
  return figures;
}

api::Host ask_agent(const Client& client, const api::Host& host, bool patiently) {
  const AgentClient agent = client.agent(host);
  Result<api::Host> figures = patiently ? await_agent(client, agent) : agent.get_host();
  if (figures.ok() && figures->name() == host.name())
    return with_figures(host, *std::move(figures));
  api::Host silent = with_figures(host, {});
  silent.set_state(api::Host::UNREACHABLE);
  return silent;
}

Result<std::vector<api::Host>> list_hosts(const Client& client, const HostFilter& filter) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts,
                   published_hosts(client, {.labels = filter.selector, .limit = filter.limit}));
  if (hosts.size() > kMostHostsAsked && !filter.live) return hosts;
  // A host that is known to be down must not slow every listing by a timeout.
  return map_in_parallel(hosts, [&](const api::Host& host) {
    return host.state() == api::Host::UNREACHABLE ? host : ask_agent(client, host);
  });
}

Result<api::Host> show_host(const Client& client, const std::string& name) {
  if (client.is_direct()) {
    ASSIGN_OR_RETURN(const api::Host host, client.direct_agent().get_host());
    if (host.name() == name) return host;
    return invalid("the agent at that address is {}'s, not {}'s", host.name(), name);
  }
  ASSIGN_OR_RETURN(const HostEntry entry, client.registry().host(name));
  return ask_agent(client, as_published(entry));
}

}  // namespace caravan
