#include "control/client/templates.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>

#include "control/client/parallel.h"

namespace caravan {
namespace {

using Templates = std::vector<api::Template>;

Result<Templates> unused_on(const Client& client, const api::Host& host) {
  const AgentClient agent = client.agent(host.name(), host.address());
  ASSIGN_OR_RETURN(const api::Host figures, agent.get_host());
  if (figures.vms_arriving() > 0)
    return error(Code::kFailedPrecondition, "VMs are arriving on host {}", host.name());
  ASSIGN_OR_RETURN(const api::Census mapped, agent.survey({}));
  Templates unused;
  for (api::Template copy : figures.templates()) {
    const bool used = std::ranges::any_of(mapped.pools(), [&](const api::Census::Pool& pool) {
      return pool.name() == copy.name() && pool.digest() == copy.digest();
    });
    copy.set_host(host.name());
    if (!used && (copy.held() || copy.on_disk())) unused.push_back(std::move(copy));
  }
  return unused;
}

// Which of a template's unused copies to keep, if no live host would be left with one. A host that
// is cordoned may be about to retire.
Result<std::optional<std::string>> keeper_of(const Client& client, const Templates& unused) {
  ASSIGN_OR_RETURN(std::vector<HostEntry> holders,
                   client.registry().holders_of(unused.front().name()));
  const auto keeps = [&](const HostEntry& holder) {
    return std::ranges::count(unused, holder.record.name(), &api::Template::host) == 0;
  };
  if (std::ranges::any_of(holders, keeps)) return std::nullopt;
  if (holders.empty()) return unused.front().host();
  return std::ranges::min(holders, {}, &HostEntry::cordoned).record.name();
}

// The agents guard the last copy themselves, should the fleet have changed since it was surveyed.
void delete_copies(const Client& client, const Templates& copies, const PruneOrder& order,
                   Pruning& pruning) {
  const std::vector<Status> outcomes = map_in_parallel(copies, [&](const auto& copy) -> Status {
    if (order.dry_run) return ok();
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(copy.host()));
    return agent.delete_template(copy.name(), order.force);
  });
  for (size_t i = 0; i < copies.size(); ++i) {
    if (outcomes[i].ok()) {
      pruning.pruned.push_back(copies[i]);
    } else {
      pruning.failures.push_back(message_of(outcomes[i]));
    }
  }
}

}  // namespace

Result<std::vector<api::Template>> list_templates(const Client& client) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, published_hosts(client));
  // Even those that etcd takes for dead, since this list cannot show that a host is missing.
  if (hosts.size() <= kMostHostsAsked)
    hosts = map_in_parallel(hosts, [&](const api::Host& host) { return ask_agent(client, host); });
  std::vector<api::Template> templates;
  for (const api::Host& host : hosts) {
    templates.insert(templates.end(), host.templates().begin(), host.templates().end());
  }
  std::ranges::stable_sort(templates, {}, &api::Template::name);
  return templates;
}

Result<Templates> copy_template(const Client& client, const std::string& name,
                                const std::vector<std::string>& hosts,
                                uint64_t bandwidth_bits_per_s) {
  RETURN_IF_ERROR(client.registry().find_template(name).status());
  for (const std::string& host : hosts) RETURN_IF_ERROR(client.registry().host(host).status());
  api::FetchTemplateRequest request;
  request.set_name(name);
  request.set_bandwidth_bits_per_s(bandwidth_bits_per_s);
  const auto copies = map_in_parallel(hosts, [&](const std::string& host) -> Result<api::Template> {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host));
    return agent.fetch_template(request);
  });

  Templates made;
  Status first_failure;
  std::vector<std::string> failures;
  for (const Result<api::Template>& copy : copies) {
    first_failure.Update(copy.status());
    if (copy.ok()) {
      made.push_back(*copy);
    } else {
      failures.push_back(message_of(copy.status()));
    }
  }
  if (failures.empty()) return made;
  if (hosts.size() == 1) return first_failure;
  return error(made.empty() ? first_failure.code() : Code::kFailedPrecondition,
               "{} of {} hosts have template {}, but {}", made.size(), hosts.size(), name,
               absl::StrJoin(failures, "; and "));
}

Result<Pruning> prune_templates(const Client& client, const PruneOrder& order) {
  if (!order.host.empty()) RETURN_IF_ERROR(client.registry().host(order.host).status());
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, published_hosts(client));
  std::erase_if(hosts, [&](const api::Host& host) {
    return !matches(host, order.selector) || (!order.host.empty() && host.name() != order.host);
  });

  Pruning pruning;
  std::map<std::string, Templates> by_name;
  for (const Result<Templates>& unused :
       map_in_parallel(hosts, [&](const api::Host& host) { return unused_on(client, host); })) {
    if (!unused.ok()) pruning.failures.push_back(message_of(unused.status()));
    for (const api::Template& copy : unused.value_or(Templates()))
      by_name[copy.name()].push_back(copy);
  }
  Templates doomed;
  for (const auto& [name, unused] : by_name) {
    ASSIGN_OR_RETURN(const std::optional<std::string> keeper, keeper_of(client, unused));
    for (const api::Template& copy : unused)
      (copy.host() == keeper && !order.force ? pruning.last_copies : doomed).push_back(copy);
  }
  delete_copies(client, doomed, order, pruning);
  return pruning;
}

}  // namespace caravan
