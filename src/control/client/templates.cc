#include "control/client/templates.h"

#include <algorithm>
#include <map>
#include <set>

#include "control/client/first_of.h"
#include "control/client/parallel.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"
#include "registry/recovery/generation.h"

namespace caravan {
namespace {

using Names = std::set<std::string>;
using Templates = std::vector<api::Template>;

// Hosts that could not read their files, and why. A hung disk takes long to find out.
using Unread = std::map<std::string, Status>;

constexpr int kMostLooks = 3;

Result<bool> reads_sound_copy(const Client& client, const std::string& host,
                              const std::string& name, const std::string& digest,
                              const std::stop_token& stop = {}) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host));
  ASSIGN_OR_RETURN(const Templates copies, agent.until(stop).check_templates({name}));
  return std::ranges::any_of(copies, [&](const api::Template& copy) {
    return copy.on_disk() && (digest.empty() ? !copy.untagged() : copy.digest() == digest);
  });
}

std::optional<std::string> any_sound(const Client& client, std::vector<std::string> hosts,
                                     const std::string& name, const std::string& digest,
                                     Unread& unread) {
  std::erase_if(hosts, [&](const std::string& host) { return unread.contains(host); });
  std::vector<Status> failures(hosts.size());
  const auto found = first_of(hosts.size(), [&](size_t i, const std::stop_token& stop) {
    const Result<bool> sound = reads_sound_copy(client, hosts[i], name, digest, stop);
    if (!stop.stop_requested()) failures[i] = sound.status();
    return sound.value_or(false);
  });
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (!failures[i].ok()) unread[hosts[i]] = failures[i];
  }
  return found ? std::optional(hosts[*found]) : std::nullopt;
}

Result<std::optional<std::string>> sound_holder(const Client& client, const std::string& name,
                                                const std::string& except,
                                                const std::string& digest, Unread& unread,
                                                bool even_in_a_roll = false) {
  ASSIGN_OR_RETURN(const std::vector<HostEntry> holders, client.registry().holders_of(name));
  std::vector<std::string> hosts;
  for (const HostEntry& holder : holders) {
    const std::string& host = holder.record.name();
    if (holder.held) {
      const KeyRange hook = KeyRange::only(keys::forgotten_hook(host));
      ASSIGN_OR_RETURN(const Snapshot unwatched, client.store().read({hook}));
      if (!even_in_a_roll || unwatched.has(hook.begin)) continue;
    }
    if (host != except) hosts.push_back(host);
  }
  return any_sound(client, hosts, name, digest, unread);
}

Result<Templates> unused_on(const Client& client, const api::Host& host) {
  const AgentClient agent = client.agent(host);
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
    const bool recorded = copy.held() || copy.on_disk() || (copy.unreadable() && copy.pages() > 0);
    if (!used && !copy.untagged() && recorded) unused.push_back(std::move(copy));
  }
  return unused;
}

// Which of a template's unused copies to keep, if no live host would be left with one. A host that
// is cordoned may be about to retire.
Result<std::optional<std::string>> keeper_of(const Client& client, const Templates& unused,
                                             Unread& unread) {
  ASSIGN_OR_RETURN(std::vector<HostEntry> holders,
                   client.registry().holders_of(unused.front().name()));
  const auto keeps = [&](const HostEntry& holder) {
    return std::ranges::count(unused, holder.record.name(), &api::Template::host) == 0;
  };
  const auto sound_among = [&](const std::vector<std::string>& hosts) {
    return any_sound(client, hosts, unused.front().name(), unused.front().digest(), unread);
  };
  std::erase_if(holders, [](const HostEntry& holder) { return holder.held; });
  std::ranges::stable_sort(holders, {}, &HostEntry::cordoned);
  std::vector<std::string> keepers;
  for (const HostEntry& holder : holders) {
    if (keeps(holder)) keepers.push_back(holder.record.name());
  }
  if (sound_among(keepers)) return std::nullopt;
  for (const HostEntry& holder : holders) {
    if (!keeps(holder) && sound_among({holder.record.name()})) return holder.record.name();
  }
  return std::ranges::min_element(unused, {}, &api::Template::unreadable)->host();
}

// The templates that the host's VMs map, or are about to. One that does not answer has none only if
// etcd gives it no VM.
Result<Names> in_use_on(const Client& client, const api::Host& host) {
  const AgentClient agent = client.agent(host);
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
    RETURN_IF_ERROR(check_nobody_awaited(client.store(), "tell that no VM maps a last copy"));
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
    return agent.delete_template(copy.name(), dispensable.contains(copy.name()), copy.digest(),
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

Result<std::vector<records::Template>> recorded_on(const Client& client, const std::string& host) {
  ASSIGN_OR_RETURN(const auto names, client.registry().templates_held_by(host));
  std::vector<records::Template> recorded;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(TemplateCopies copies, client.registry().copies_of_template(name));
    std::ranges::copy(copies.by_host[host].copies(), std::back_inserter(recorded));
  }
  return recorded;
}

}  // namespace

Result<TemplateListing> list_templates(const Client& client) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, published_hosts(client));
  // Even those that etcd takes for dead, which may still have their templates to show.
  if (hosts.size() <= kMostHostsAsked)
    hosts = map_in_parallel(hosts, [&](const api::Host& host) { return ask_agent(client, host); });
  std::vector<api::Template> templates;
  std::vector<std::string> silent;
  for (const api::Host& host : hosts) {
    if (host.state() == api::Host::UNREACHABLE) silent.push_back(host.name());
    templates.insert(templates.end(), host.templates().begin(), host.templates().end());
  }
  ASSIGN_OR_RETURN(const auto conflicted, client.registry().conflicted_templates());
  for (api::Template& copy : templates) {
    if (copy.untagged() || !(copy.held() || copy.on_disk())) continue;
    copy.set_conflicted(std::ranges::count(conflicted, copy.name()) > 0);
    if (copy.conflicted() && copy.on_disk())
      copy.set_problem("conflicted: choose its bytes with `caravan template pick`");
  }
  std::ranges::stable_sort(templates, {}, &api::Template::name);
  return TemplateListing{std::move(templates), std::move(silent)};
}

Result<Picking> pick_template(const Client& client, const std::string& name,
                              const std::string& digest) {
  Picking picking;
  ASSIGN_OR_RETURN(picking.meaning, client.registry().pick_template(name, digest));
  ASSIGN_OR_RETURN(const TemplateCopies copies, client.registry().copies_of_template(name));
  const auto holders = std::views::keys(copies.by_host);
  const std::vector<std::string> hosts(holders.begin(), holders.end());
  api::FetchTemplateRequest request;
  request.set_name(name);
  request.set_only_own(true);
  const std::vector<Status> told = map_in_parallel(hosts, [&](const std::string& host) -> Status {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host));
    return agent.fetch_template(request, picking.meaning.pages()).status();
  });
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (!told[i].ok()) picking.untold.push_back(hosts[i]);
  }
  return picking;
}

bool has_sound_copy(const Client& client, const std::string& host, const std::string& name,
                    const std::string& digest) {
  return reads_sound_copy(client, host, name, digest).value_or(false);
}

Result<bool> is_kept(const Client& client, const std::string& name, const std::string& digest) {
  Unread unread;
  ASSIGN_OR_RETURN(const auto holder,
                   sound_holder(client, name, "", digest, unread, /*even_in_a_roll=*/true));
  return holder.has_value();
}

Result<LastCopies> last_copies_on(const Client& client, const std::string& host) {
  LastCopies last;
  Unread unread;
  const auto look_for = [&](const auto& copy) -> Status {
    ASSIGN_OR_RETURN(const auto holder,
                     sound_holder(client, copy.name(), host, copy.digest(), unread));
    (holder ? last.other_holders : last.names).insert(holder.value_or(copy.name()));
    return ok();
  };
  ASSIGN_OR_RETURN(const auto recorded, recorded_on(client, host));
  for (const records::Template& copy : recorded) RETURN_IF_ERROR(look_for(copy));
  // A file that has never been read is on no record.
  const Result<HostEntry> entry = client.registry().host(host);
  if (absl::IsUnavailable(entry.status())) return entry.status();
  for (const api::Host figures = entry.value_or(HostEntry()).figures;
       const api::Template& file : figures.templates()) {
    if (file.unreadable()) RETURN_IF_ERROR(look_for(file));
  }
  return last;
}

Result<Pruning> prune_templates(const Client& client, const PruneOrder& order) {
  if (!order.host.empty()) RETURN_IF_ERROR(client.host(order.host).status());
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
  // Nothing goes from under a name whose bytes an operator has yet to pick, or has only just
  // picked.
  ASSIGN_OR_RETURN(const auto conflicted, client.registry().conflicted_templates());
  std::erase_if(by_name, [&](const auto& each) {
    const Templates& copies = each.second;
    const auto differs = [&](auto& copy) { return copy.digest() != copies.front().digest(); };
    if (std::ranges::count(conflicted, each.first) == 0 && std::ranges::none_of(copies, differs))
      return false;
    pruning.failures.push_back(
        fmt::format("hosts disagree about template {}; see `caravan template pick`", each.first));
    return true;
  });
  std::map<std::string, std::optional<std::string>> keepers;
  Names last;
  Unread unread;
  for (const auto& [name, unused] : by_name) {
    ASSIGN_OR_RETURN(keepers[name], keeper_of(client, unused, unread));
    if (order.force && keepers[name]) last.insert(name);
  }
  const Result<Names> unmapped = dispensable_among(client, last);
  if (!unmapped.ok()) pruning.failures.push_back(message_of(unmapped.status()));
  const Names dispensable = unmapped.value_or(Names());
  Templates doomed;
  Names passed_over;
  for (const auto& [name, unused] : by_name) {
    for (const api::Template& copy : unused) {
      const bool may_be_last =
          copy.host() == keepers[name] ||
          (copy.unreadable() &&
           !sound_holder(client, name, copy.host(), copy.digest(), unread).value_or(std::nullopt));
      const bool stays = may_be_last && !dispensable.contains(name);
      if (!stays && unread.contains(copy.host())) {
        passed_over.insert(copy.host());
      } else {
        (stays ? pruning.last_copies : doomed).push_back(copy);
      }
    }
  }
  for (const std::string& host : passed_over) pruning.failures.push_back(message_of(unread[host]));
  delete_copies(client, doomed, order, dispensable, pruning);
  return pruning;
}

}  // namespace caravan
