#include "control/client/templates.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/random.h"
#include "control/client/parallel.h"
#include "registry/keys.h"
#include "registry/ownership.h"

namespace caravan {
namespace {

using Names = std::set<std::string>;
using Templates = std::vector<api::Template>;

constexpr int kMostLooks = 3;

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
  std::ranges::stable_sort(holders, {}, [&](const HostEntry& holder) {
    return std::pair(!keeps(holder), holder.cordoned);
  });
  for (const HostEntry& holder : holders) {
    const std::string& host = holder.record.name();
    if (!has_sound_copy(client, host, unused.front().name(), unused.front().digest())) continue;
    return keeps(holder) ? std::nullopt : std::optional(host);
  }
  return unused.front().host();
}

// The templates that the host's VMs map, or are about to. One that does not answer has none only if
// etcd gives it no VM.
Result<Names> in_use_on(const Client& client, const api::Host& host) {
  const AgentClient agent = client.agent(host.name(), host.address());
  const Result<api::Host> figures = agent.get_host();
  const Result<api::Census> mapped = figures.ok() ? agent.survey({}) : figures.status();
  Names names;
  if (!mapped.ok()) {
    ASSIGN_OR_RETURN(const auto open, client.registry().open_migrations_of(host.name()));
    ASSIGN_OR_RETURN(const auto owned, client.registry().vms_on(host.name()));
    if (open.empty() && owned.empty()) return names;
    return error(Code::kUnavailable, "last copies stay, since the VMs on {} may map them: {}",
                 host.name(), message_of(mapped.status()));
  }
  for (const api::Census::Pool& pool : mapped->pools()) names.insert(pool.name());
  for (const api::Template& each : figures->templates()) {
    if (!each.held() && each.frames() > 0) names.insert(each.name());
  }
  return names;
}

// The hosts answer at different moments, so a VM that moves meanwhile can be missed by both of its.
bool has_only_vms_of(const Ownership& after, const Ownership& before) {
  return std::ranges::all_of(after.vms(), [&](const auto& vm) {
    const auto earlier = before.vms().find(vm.first);
    return earlier != before.vms().end() && same_place(earlier->second, vm.second);
  });
}

// Those of `names` whose last copy may go. A drain takes VMs to a host that maps their template
// without holding it, and the template is no less in use for that.
Result<Names> dispensable_among(const Client& client, Names names) {
  const auto read_owners = [&] {
    return Ownership::read(client.store(), {KeyRange::under(keys::vm())});
  };
  for (int look = 0; look < kMostLooks; ++look) {
    if (names.empty()) return names;
    ASSIGN_OR_RETURN(const Ownership before, read_owners());
    ASSIGN_OR_RETURN(const std::vector<api::Host> hosts, published_hosts(client));
    for (const Result<Names>& used :
         map_in_parallel(hosts, [&](const api::Host& host) { return in_use_on(client, host); })) {
      RETURN_IF_ERROR(used.status());
      for (const std::string& name : *used) names.erase(name);
    }
    ASSIGN_OR_RETURN(const Ownership after, read_owners());
    if (names.empty() || has_only_vms_of(after, before)) return names;
  }
  return error(Code::kFailedPrecondition,
               "last copies stay, since VMs that may map them are being moved or made; try again");
}

// The agents themselves guard the last copy, and one that is in use. The fleet may have changed
// since it was surveyed, and a survey leaves out the VMs that are being made.
void delete_copies(const Client& client, const Templates& copies, const PruneOrder& order,
                   const Names& dispensable, Pruning& pruning) {
  const std::vector<Status> outcomes = map_in_parallel(copies, [&](const auto& copy) -> Status {
    if (order.dry_run) return ok();
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(copy.host()));
    return agent.delete_template(copy.name(), dispensable.contains(copy.name()),
                                 /*only_if_unused=*/true);
  });
  for (size_t i = 0; i < copies.size(); ++i) {
    if (outcomes[i].ok()) {
      pruning.pruned.push_back(copies[i]);
    } else {
      pruning.failures.push_back(message_of(outcomes[i]));
    }
  }
}

// Says which of the `copies` are left, to follow an error.
std::string take_back(const Client& client, const api::FetchTemplateRequest& request,
                      const Templates& copies) {
  const std::vector<Status> outcomes = map_in_parallel(copies, [&](const auto& copy) -> Status {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(copy.host()));
    return agent.undo_fetch(request);
  });
  std::map<std::string, Names> hosts;
  for (size_t i = 0; i < copies.size(); ++i) {
    hosts[outcomes[i].ok()                   ? "was taken back from"
          : absl::IsUnavailable(outcomes[i]) ? "may have stayed on"
                                             : "stays on"]
        .insert(copies[i].host());
  }
  std::string text;
  for (const auto& [fate, names] : hosts)
    text += fmt::format("; it {} {}", fate, absl::StrJoin(names, ", "));
  return text;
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
  if (hosts.size() > 1) request.set_id(fresh_seed() | 1);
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
               "{} of {} hosts could get template {}, but {}{}", made.size(), hosts.size(), name,
               absl::StrJoin(failures, "; and "), take_back(client, request, made));
}

bool has_sound_copy(const Client& client, const std::string& host, const std::string& name,
                    const std::string& digest) {
  const Result<AgentClient> agent = client.agent(host);
  const Templates copies =
      agent.ok() ? agent->check_templates({name}).value_or(Templates()) : Templates();
  return std::ranges::any_of(copies, [&](const api::Template& copy) {
    return copy.on_disk() && (digest.empty() || copy.digest() == digest);
  });
}

Result<bool> is_kept(const Client& client, const std::string& name, const std::string& except,
                     const std::string& digest) {
  ASSIGN_OR_RETURN(const std::vector<HostEntry> holders, client.registry().holders_of(name));
  return std::ranges::any_of(holders, [&](const HostEntry& holder) {
    return holder.record.name() != except &&
           has_sound_copy(client, holder.record.name(), name, digest);
  });
}

Result<std::vector<std::string>> lost_in_a_reboot(const Client& client, const AgentClient& agent) {
  ASSIGN_OR_RETURN(const Templates copies, agent.check_templates());
  std::vector<std::string> lost;
  for (const api::Template& copy : copies) {
    if (copy.held() && !copy.on_disk() &&
        !is_kept(client, copy.name(), agent.host()).value_or(false))
      lost.push_back(copy.name());
  }
  return lost;
}

Result<Pruning> prune_templates(const Client& client, const PruneOrder& order) {
  if (!order.host.empty()) RETURN_IF_ERROR(client.registry().host(order.host).status());
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, published_hosts(client));
  std::erase_if(hosts, [&](const api::Host& host) {
    return !matches(host, order.selector) || (!order.host.empty() && host.name() != order.host);
  });
  if (hosts.empty() && !order.selector.empty())
    return error(Code::kNotFound, "no host matches the selector; see `caravan host list`");

  Pruning pruning;
  std::map<std::string, Templates> by_name;
  for (const Result<Templates>& unused :
       map_in_parallel(hosts, [&](const api::Host& host) { return unused_on(client, host); })) {
    if (!unused.ok()) pruning.failures.push_back(message_of(unused.status()));
    for (const api::Template& copy : unused.value_or(Templates()))
      by_name[copy.name()].push_back(copy);
  }
  std::map<std::string, std::optional<std::string>> keepers;
  Names last;
  for (const auto& [name, unused] : by_name) {
    ASSIGN_OR_RETURN(keepers[name], keeper_of(client, unused));
    if (order.force && keepers[name]) last.insert(name);
  }
  const Result<Names> unmapped = dispensable_among(client, last);
  if (!unmapped.ok()) pruning.failures.push_back(message_of(unmapped.status()));
  const Names dispensable = unmapped.value_or(Names());
  Templates doomed;
  for (const auto& [name, unused] : by_name) {
    for (const api::Template& copy : unused) {
      const bool stays = copy.host() == keepers[name] && !dispensable.contains(name);
      (stays ? pruning.last_copies : doomed).push_back(copy);
    }
  }
  delete_copies(client, doomed, order, dispensable, pruning);
  return pruning;
}

}  // namespace caravan
