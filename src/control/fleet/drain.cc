#include "control/fleet/drain.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"
#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/client/parallel.h"
#include "control/client/templates.h"
#include "control/client/unsettled.h"
#include "control/client/vms.h"
#include "control/fleet/cordon.h"
#include "control/fleet/placement.h"
#include "control/fleet/rule_store.h"

namespace caravan {
namespace {

using api::Migration;
using Templates = std::vector<api::Template>;

// Published figures may be a few seconds old, so the best few neighbours are asked for theirs.
constexpr size_t kShortList = 8;

// The source's neighbours, the best first.
Result<std::vector<api::Host>> neighbours_for(const Client& client, const std::string& source,
                                              const api::Census& group,
                                              const std::set<std::string>& refusers) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, published_hosts(client));
  const auto self = std::ranges::find(hosts, source, &api::Host::name);
  const std::string site = self != hosts.end() ? site_of(*self) : "";
  std::erase_if(hosts, [&](const api::Host& host) {
    return host.name() == source || site_of(host) != site || refusers.contains(host.name());
  });
  rank(hosts, group, source);

  std::vector<api::Host> best(hosts.begin(), hosts.begin() + std::min(hosts.size(), kShortList));
  best = map_in_parallel(best, [&](const api::Host& host) {
    return host.state() == api::Host::READY ? ask_agent(client, host) : host;
  });
  std::ranges::move(best, hosts.begin());
  rank(hosts, group, source);
  return hosts;
}

std::string why_none_fits(const std::string& source, const api::Placement& placement) {
  const auto& candidates = placement.candidates();
  if (candidates.empty()) {
    return fmt::format("no other host has the site of {}; name a destination with --to", source);
  }
  const api::Placement::Candidate& nearest = candidates[0];
  return fmt::format(
      "no single neighbour of {} can take the group: on the nearest, {}, it needs {} ({} bytes), "
      "{} ({} bytes) are free, and {}; {}",
      source, nearest.host(), format_bytes(nearest.need_bytes()), nearest.need_bytes(),
      format_bytes(nearest.free_bytes()), nearest.free_bytes(), nearest.reason(),
      placement.split().empty()
          ? "make room, uncordon a neighbour, or name a destination with --to"
          : fmt::format("--split would move it as {} groups", placement.split_size()));
}

// A refusal that no destination had to give. It is recorded like any other.
Result<Migration> refuse(const Client& client, const std::string& source,
                         const api::StartMigrationRequest& request, const api::Census& group,
                         const std::string& reason) {
  Migration status;
  status.set_id(migration_id(fresh_seed()));
  status.set_state(Migration::REFUSED);
  status.set_reason(reason);
  status.set_source(source);
  status.set_destination(request.destination());
  status.set_mode(request.options().mode());
  status.set_started_by(client.operator_name());
  status.set_started_unix_ms(unix_ms());
  status.set_footprint_bytes(need_bytes(group, api::Host()));
  for (const api::Census::Guest& guest : group.guests()) {
    status.add_vms(guest.name());
    status.set_unshared_bytes(status.unshared_bytes() + guest.pages() * kPageBytes);
  }
  if (request.options().dry_run()) return status;
  RETURN_IF_ERROR(client.registry().close_migration(status, /*overwrite=*/true));
  const Deed deed{request.drain() ? "drain" : "migrate",
                  fmt::format("{} VMs", status.vms_size()),
                  status.id(),
                  {source, request.destination()},
                  "refused: " + reason};
  client.record({deed}).IgnoreError();  // The migration's own record has it all.
  return status;
}

api::StartMigrationRequest request_for(const DrainOrder& order, const std::string& destination) {
  api::StartMigrationRequest request;
  request.set_destination(destination);
  request.set_drain(true);
  request.mutable_vms()->Assign(order.staying.begin(), order.staying.end());
  *request.mutable_options() = order.options;
  return request;
}

// A drain names the VMs that stay, and any other migration those that go.
bool moves(const api::StartMigrationRequest& request, const std::string& vm) {
  return (std::ranges::count(request.vms(), vm) > 0) != request.drain();
}

Bindings movers_among(Bindings bindings, const api::StartMigrationRequest& request) {
  std::erase_if(bindings, [&](const Binding& each) { return !moves(request, each.vm); });
  return bindings;
}

Result<Migration> refuse_by_rule(const Client& client, const std::string& source,
                                 const api::StartMigrationRequest& request,
                                 const std::string& obstacle) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> vms, client.registry().vms_on(source));
  std::vector<std::string> staying;
  for (const records::Vm& vm : vms) {
    if (!moves(request, vm.name())) staying.push_back(vm.name());
  }
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(source));
  ASSIGN_OR_RETURN(const api::Census group, agent.survey(staying));
  return refuse(client, source, request, group,
                obstacle + "; leave that VM out, see `caravan rule list`, or use --ignore-rules");
}

// Waits for the destination's answer, for as long as the caller does.
Result<Migration> await_answer(const Client& client, const Migration& started,
                               const GivenUp& given_up) {
  return watch_migration(client, started, [&](const Migration& latest) {
    return latest.state() == Migration::ADMITTING && check_not_given_up(given_up).ok();
  });
}

Result<Migration> await_end(const Client& client, const Migration& started,
                            const GivenUp& given_up) {
  return watch_migration(client, started,
                         [&](const Migration&) { return check_not_given_up(given_up).ok(); });
}

// The source's turn must last until the migration has its record, and any other until the answer.
Result<Migration> await_record(const Client& client, const Migration& started, Clearance& clearance,
                               const GivenUp& given_up) {
  return watch_migration(client, started, [&](const Migration& latest) {
    if (latest.state() != Migration::ADMITTING || !check_not_given_up(given_up).ok()) return false;
    if (clearance.source_turn) {
      const Result<MigrationEntry> entry = client.registry().migration(started.id());
      if (entry.ok() && entry->open) clearance.source_turn.reset();
    }
    return clearance.source_turn || clearance.turn;
  });
}

// All groups start before any is followed, so that none depends on the caller staying.
Status start_groups(const Client& client, const DrainOrder& whole, const api::Placement& placement,
                    std::vector<Migration>& started) {
  for (const api::Placement::Group& group : placement.split()) {
    api::StartMigrationRequest request;
    request.set_destination(group.destination());
    *request.mutable_vms() = group.vms();
    *request.mutable_options() = whole.options;
    ASSIGN_OR_RETURN(Migration status, start_migration(client, whole.source, request,
                                                       whole.ignore_rules, whole.given_up));
    started.push_back(std::move(status));
  }
  bool admitted = false;
  for (Migration& status : started) {
    ASSIGN_OR_RETURN(status, await_answer(client, status, whole.given_up));
    admitted |= status.state() != Migration::REFUSED && status.state() != Migration::ADMITTING &&
                !whole.options.dry_run();
  }
  return admitted ? take_cordon(client, whole.source) : ok();
}

Result<std::vector<Migration>> start_split(const Client& client, const DrainOrder& whole,
                                           const api::Placement& placement) {
  std::vector<Migration> started;
  const Status status = start_groups(client, whole, placement, started);
  if (status.ok()) return started;
  if (started.empty() || whole.options.dry_run() || is_unsettled(status)) return status;
  return unsettled(whole.source,
                   fmt::format("{}; but {} of the groups had started, and go on: see `caravan "
                               "migration list --host {}`",
                               message_of(status), started.size(), whole.source));
}

// A migration is opened before its destination looks at its own cordon, so one that is not open by
// now will be refused. One that is open may be about to be, and is given the time.
Result<std::vector<std::string>> inbound_migrations(const Client& client, const std::string& host) {
  constexpr Duration kRefusalTime = 3s;
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(100ms)) {
    ASSIGN_OR_RETURN(const auto open, client.registry().open_migrations_of(host));
    std::vector<std::string> ids;
    for (const MigrationEntry& entry : open) {
      const Migration& status = entry.record.status();
      // A source that is silent may only be standing still.
      if (status.destination() == host && !entry.outcome && !is_round(status.id()))
        ids.push_back(status.id());
    }
    if (ids.empty() || Clock::now() - began > kRefusalTime) return ids;
  }
}

// In place of its agent's word: the VMs that it owns, and those that it may have copies of. It can
// have heard that VMs have `moved` before etcd has.
Result<std::vector<std::string>> recorded_vms(const Client& client, const std::string& host,
                                              const std::vector<std::string>& moved) {
  ASSIGN_OR_RETURN(const auto open, client.registry().open_migrations_of(host));
  ASSIGN_OR_RETURN(const std::vector<records::Vm> owned, client.registry().vms_on(host));
  std::set<std::string> names;
  for (const records::Vm& vm : owned) names.insert(vm.name());
  for (const MigrationEntry& entry : open) {
    if (entry.record.status().source() != host) continue;
    for (const std::string& vm : entry.account.unconfirmed) {
      if (std::ranges::count(moved, vm) == 0) names.insert(vm);
    }
    names.insert(entry.account.left_out.begin(), entry.account.left_out.end());
  }
  return std::vector(names.begin(), names.end());
}

// Whether an agent has yet to act on a commit of some of its VMs.
bool lags_a_commit(const Client& client, const AgentClient::Vms& held) {
  std::set<std::string> ids;
  for (const api::Vm& vm : held) {
    if (!vm.migration().empty()) ids.insert(vm.migration());
  }
  return std::ranges::any_of(ids, [&](const std::string& id) {
    const Result<MigrationEntry> entry = client.registry().migration(id);
    return entry.ok() && entry->outcome == Outcome::kCommit;
  });
}

// Whatever is on its way in is looked for first, so that it cannot arrive between the two looks.
// It gives nothing while the agent has copies that it is about to free, or else to take back.
// What etcd says of a destination may be seconds old, and a silent source may still have copies.
Status check_arrivals(const Client& client, std::vector<std::string> moved) {
  std::erase_if(moved, [&](const std::string& vm) {
    return absl::IsNotFound(client.registry().vm(vm).status());  // It has been deleted.
  });
  if (moved.empty()) return ok();
  ASSIGN_OR_RETURN(const std::vector<api::Vm> vms, show_vms(client, moved));
  for (const api::Vm& vm : vms) {
    if (vm.state() != api::Vm::LOST && vm.state() != api::Vm::UNKNOWN) continue;
    return error(Code::kUnavailable, "it does not answer, and {} is not known to run on {}",
                 vm.name(), vm.host());
  }
  return ok();
}

// A silent agent cannot read its files. One counts if it was `read` during the drain, and the agent
// has not published that it is bad. For any other template, another host must vouch.
Status add_unread_templates(const Client& client, const std::string& source, const Templates& read,
                            Remains& remains) {
  ASSIGN_OR_RETURN(const HostEntry host, client.registry().host(source));
  ASSIGN_OR_RETURN(const auto recorded, client.registry().templates_held_by(source));
  Templates said = read;
  said.insert(said.end(), host.figures.templates().begin(), host.figures.templates().end());
  std::vector<std::string> unread;
  for (const std::string& name : recorded) {
    const bool unsaved = std::ranges::any_of(said, [&](const api::Template& copy) {
      return copy.name() == name && copy.held() && !copy.on_disk();
    });
    const bool sound = !unsaved && std::ranges::any_of(read, [&](const api::Template& copy) {
      return copy.name() == name && copy.on_disk();
    });
    if (sound || is_kept(client, name, source).value_or(false)) continue;
    (unsaved ? remains.templates : unread).push_back(name);
  }
  if (unread.empty() || !remains.templates.empty()) return ok();
  return error(Code::kUnavailable,
               "it does not answer, its file of template {} has not been read, and no other host "
               "vouches for one",
               unread.front());
}

// A VM is not lost while another host may have it, from a migration that etcd has forgotten.
void tell_unknown_from_lost(const Client& client, Remains& remains) {
  std::vector<std::string>& lost = remains.lost_vms;
  if (lost.empty()) return;
  for (const api::Vm& vm : show_vms(client, lost).value_or(std::vector<api::Vm>())) {
    if (vm.state() != api::Vm::UNKNOWN || !vm.migration().empty()) continue;
    std::erase(lost, vm.name());
    remains.unknown_vms.push_back(vm.name());
  }
}

Result<std::optional<Remains>> look_once(const Client& client, const std::string& source,
                                         const AgentClient& agent,
                                         const std::vector<std::string>& moved,
                                         const Templates& read) {
  const Result<std::vector<std::string>> inbound = inbound_migrations(client, source);
  Remains remains{.migrations = inbound.value_or(std::vector<std::string>())};
  const Result<std::vector<std::string>> recorded =
      inbound.ok() ? recorded_vms(client, source, moved) : inbound.status();
  if (!inbound.ok()) {
    // The agent knows of those that have reached it, and the others will find the cordon.
    ASSIGN_OR_RETURN(const api::HostCheck check, agent.check_host());
    remains.migrations.assign(check.inbound_migrations().begin(), check.inbound_migrations().end());
  }
  const Result<AgentClient::Vms> held = agent.list_vms({});
  if (held.ok() && inbound.ok() && lags_a_commit(client, *held)) return std::nullopt;
  const Result<api::Host> host = held.ok() ? agent.get_host() : held.status();
  if (!host.ok()) {
    ASSIGN_OR_RETURN(remains.vms, recorded);
    RETURN_IF_ERROR(check_arrivals(client, moved));
    RETURN_IF_ERROR(add_unread_templates(client, source, read, remains));
    return remains;
  }
  for (const api::Vm& vm : *held) remains.vms.push_back(vm.name());
  // An agent counts a VM that is being made, but does not list it.
  if (host->vms() + host->vms_arriving() > remains.vms.size())
    remains.vms.emplace_back("a VM being created");
  for (const std::string& vm : recorded.value_or(std::vector<std::string>())) {
    if (std::ranges::count(remains.vms, vm) == 0) remains.lost_vms.push_back(vm);
  }
  tell_unknown_from_lost(client, remains);
  if (const auto lost = lost_in_a_reboot(client, agent); lost.ok()) {
    remains.templates = *lost;
  } else {  // It has died just now, so its last word counts too.
    for (const api::Template& copy : host->templates()) {
      if (copy.held() && !copy.on_disk()) remains.templates.push_back(copy.name());
    }
    if (remains.templates.empty())
      RETURN_IF_ERROR(add_unread_templates(client, source, read, remains));
  }
  return remains;
}

}  // namespace

Result<Migration> start_migration(const Client& client, const std::string& source,
                                  const api::StartMigrationRequest& request, bool ignore_rules,
                                  const GivenUp& given_up) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(source));
  // All that can take long comes before the last look at the turns and at the caller.
  RETURN_IF_ERROR(agent.get_host().status());
  const auto movers = [&](Bindings all) { return movers_among(std::move(all), request); };
  while (true) {
    ASSIGN_OR_RETURN(Clearance clearance,
                     ignore_rules
                         ? Clearance()
                         : ask_clearance(client, source, movers, request.destination(), given_up));
    if (!clearance.obstacle.empty())
      return refuse_by_rule(client, source, request, clearance.obstacle);
    const Instant looked_at = Clock::now();
    ASSIGN_OR_RETURN(const bool current, clearance.is_current(client.store()));
    ASSIGN_OR_RETURN(const bool stands, clearance.stands());
    RETURN_IF_ERROR(check_not_given_up(given_up));
    if (!current || !stands) continue;
    api::StartMigrationRequest provided = request;
    provided.mutable_provisos()->insert(clearance.provisos.begin(), clearance.provisos.end());
    ASSIGN_OR_RETURN(const Migration started, agent.start_migration(provided));
    // This process may have stood still since that look, while another acted in its turn. An agent
    // of an earlier release does not notice that.
    if (Clock::now() - looked_at > LeasedKey::kLife / 2 && !request.options().dry_run() &&
        !clearance.stands().value_or(true) && agent.cancel_migration(started.id()).ok()) {
      clearance = {};
      ASSIGN_OR_RETURN(Migration ended, await_end(client, started, given_up));
      if (ended.state() == Migration::ABORTED || ended.state() == Migration::REFUSED) continue;
      return ended;
    }
    if (request.options().dry_run()) clearance.source_turn.reset();  // It gets no record.
    if (!clearance.source_turn && !clearance.turn) return started;
    ASSIGN_OR_RETURN(Migration answer, await_record(client, started, clearance, given_up));
    if (answer.state() != Migration::REFUSED ||
        (clearance.is_current(client.store()).value_or(true) && clearance.stands().value_or(true)))
      return answer;
  }
}

Result<Migration> offer_drain(const Client& client, const DrainOrder& order,
                              const std::string& destination) {
  ASSIGN_OR_RETURN(const Migration started,
                   start_migration(client, order.source, request_for(order, destination),
                                   order.ignore_rules, order.given_up));
  return await_answer(client, started, order.given_up);
}

Result<PlacedDrain> place_drain(const Client& client, const DrainOrder& order) {
  ASSIGN_OR_RETURN(const AgentClient source, client.agent(order.source));
  RETURN_IF_ERROR(source.get_host().status());  // A survey has no time limit.
  ASSIGN_OR_RETURN(const api::Census group, source.survey(order.staying));
  ASSIGN_OR_RETURN(const RuleMap rules, order.ignore_rules ? RuleMap() : read_rule_map(client));
  const api::StartMigrationRequest request = request_for(order, "");
  const Bindings bound = movers_among(rules.on(order.source), request);
  PlacedDrain drain;
  if (group.guests().empty() || !why_held(bound).empty()) {  // The destination makes no difference.
    ASSIGN_OR_RETURN(drain.migrations.emplace_back(), offer_drain(client, order, ""));
    return drain;
  }

  // Admission is atomic, so of two drains that race for a host's room, one is refused and goes on.
  std::set<std::string> refusers;
  std::vector<api::Placement::Candidate> refusals;
  const auto rule_out = [&](const api::Host& host, const std::string& reason) {
    refusers.insert(host.name());
    refusals.push_back(assess(group, host));
    refusals.back().set_fits(false);
    refusals.back().set_reason(reason);
  };
  const auto is_barred = [&](const api::Host& host) {
    const std::string barred = rules.why_barred(bound, host.name());
    if (!barred.empty()) rule_out(host, barred);
    return !barred.empty();
  };
  std::vector<api::Host> hosts;
  while (drain.migrations.empty()) {
    ASSIGN_OR_RETURN(hosts, neighbours_for(client, order.source, group, refusers));
    std::erase_if(hosts, is_barred);
    if (hosts.empty() || !assess(group, hosts.front()).fits()) break;
    ASSIGN_OR_RETURN(const Migration answer, offer_drain(client, order, hosts.front().name()));
    if (answer.state() != Migration::REFUSED) {
      drain.migrations.push_back(answer);
    } else {
      rule_out(hosts.front(), "it refused: " + answer.reason());
    }
  }

  auto& candidates = *drain.placement.mutable_candidates();
  if (drain.migrations.empty()) candidates.Add(refusals.begin(), refusals.end());
  for (const api::Host& host : hosts) candidates.Add(assess(group, host));
  if (!drain.migrations.empty()) {
    candidates.Add(refusals.begin(), refusals.end());
    return drain;
  }

  ASSIGN_OR_RETURN(hosts, neighbours_for(client, order.source, group, {}));
  const std::vector<api::Placement::Group> split =
      propose_split(group, std::move(hosts), bound, rules);
  if (split.size() > 1) drain.placement.mutable_split()->Add(split.begin(), split.end());
  if (order.split && !drain.placement.split().empty()) {
    ASSIGN_OR_RETURN(drain.migrations, start_split(client, order, drain.placement));
  } else {
    ASSIGN_OR_RETURN(
        drain.migrations.emplace_back(),
        refuse(client, order.source, request, group, why_none_fits(order.source, drain.placement)));
  }
  return drain;
}

Result<Remains> look_for_remains(const Client& client, const std::string& source,
                                 const AgentClient& agent, const std::vector<std::string>& moved,
                                 const Templates& read) {
  constexpr Duration kCatchUpTime = 5s;
  for (const Instant began = Clock::now();; std::this_thread::sleep_for(100ms)) {
    ASSIGN_OR_RETURN(const std::optional<Remains> remains,
                     look_once(client, source, agent, moved, read));
    if (remains) return *remains;
    if (Clock::now() - began > kCatchUpTime)
      return error(Code::kUnavailable, "it has yet to free its copies of VMs that have moved");
  }
}

}  // namespace caravan
