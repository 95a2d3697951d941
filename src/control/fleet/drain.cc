#include "control/fleet/drain.h"

#include <algorithm>
#include <set>

#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"
#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/client/parallel.h"
#include "control/client/unsettled.h"
#include "control/fleet/cordon.h"
#include "control/fleet/placement.h"
#include "control/fleet/rule_store.h"
#include "control/fleet/site.h"
#include "control/fleet/split.h"

namespace caravan {
namespace {

using api::Migration;

// Published figures may be a few seconds old, so the best few neighbours are asked for theirs.
constexpr size_t kShortList = 12;

Result<Fleet> candidates_for(const Client& client, const DrainOrder& order) {
  ASSIGN_OR_RETURN(Fleet site, read_neighbourhood(client, order.source));
  site.erase(order.source);
  return site;
}

Result<std::vector<api::Host>> neighbours_for(const Client& client, const DrainOrder& order,
                                              const api::Census& group,
                                              const std::set<std::string>& left_out) {
  ASSIGN_OR_RETURN(Fleet candidates, candidates_for(client, order));
  std::vector<api::Host> hosts;
  for (auto& [name, host] : candidates) {
    if (!left_out.contains(name)) hosts.push_back(std::move(host));
  }
  rank(hosts, group, order.source);

  std::vector<api::Host> best(hosts.begin(), hosts.begin() + std::min(hosts.size(), kShortList));
  best = map_in_parallel(best, [&](const api::Host& host) {
    return host.state() == api::Host::READY ? ask_agent(client, host) : host;
  });
  std::ranges::move(best, hosts.begin());
  rank(hosts, group, order.source);
  return hosts;
}

// A roll gives these reasons too, so they name each command in full.
std::string why_none_fits(const DrainOrder& order, const api::Placement& placement) {
  const std::string& source = order.source;
  const std::string command = "caravan drain " + source;
  const auto& candidates = placement.candidates();
  const std::string by_name = fmt::format("name a host with `{} --to HOST`", command);
  if (candidates.empty()) {
    return fmt::format(
        "no other host has the site of {}; give it and its neighbours the same `site` label, or {}",
        source, by_name);
  }
  const api::Placement::Candidate& nearest = candidates[0];
  return fmt::format(
      "no single neighbour of {} can take the group: on the nearest, {}, it needs {} ({} bytes), "
      "{} ({} bytes) are free, and {}; {}",
      source, nearest.host(), format_bytes(nearest.need_bytes()), nearest.need_bytes(),
      format_bytes(nearest.free_bytes()), nearest.free_bytes(), nearest.reason(),
      placement.split().empty() ? "make room, uncordon a neighbour, or " + by_name
                                : fmt::format("`{} --split` would move it as {} groups", command,
                                              placement.split_size()));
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
  RETURN_IF_ERROR(client.registry().close_migration(status, /*overwrite=*/false));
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
  const VmNames once(order.staying.begin(), order.staying.end());
  request.mutable_vms()->Assign(once.begin(), once.end());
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
                obstacle +
                    "; see `caravan rule list`; `caravan drain` and `caravan migrate` can leave "
                    "that VM out, or take --ignore-rules");
}

// Waits for the destination's answer, for as long as the caller does.
Result<Migration> await_answer(const Client& client, const Migration& started,
                               const GivenUp& given_up) {
  return watch_migration(client, started, [&](const Migration& latest) {
    return latest.state() == Migration::ADMITTING && check_not_given_up(given_up).ok();
  });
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

Result<PlacedDrain> place(const Client& client, const DrainOrder& order, const api::Census& group,
                          const Bindings& bound, const RuleMap& rules) {
  PlacedDrain drain;
  // Then the destination makes no difference.
  if (group.guests().empty() || !why_held(bound).empty()) {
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
  const auto propose = [&](const std::set<std::string>& left_out) -> Result<Split> {
    ASSIGN_OR_RETURN(drain.neighbours, neighbours_for(client, order, group, left_out));
    Split proposal = propose_split(group, drain.neighbours, bound, rules);
    return proposal.size() > 1 ? proposal : Split();
  };
  std::vector<api::Host> hosts;
  Split split;
  while (drain.migrations.empty()) {
    ASSIGN_OR_RETURN(hosts, neighbours_for(client, order, group, refusers));
    std::erase_if(hosts, is_barred);
    drain.neighbours = hosts;
    if (hosts.empty() || !assess(group, hosts.front()).fits()) break;
    if (headroom_with(group, hosts.front()).cover() <
        (order.split || order.options.dry_run() ? 1 : kExpectedGrowth)) {
      ASSIGN_OR_RETURN(split, propose(refusers));
      if (order.split && !split.empty()) break;
    }
    ASSIGN_OR_RETURN(const Migration answer, offer_drain(client, order, hosts.front().name()));
    if (answer.state() != Migration::REFUSED) {
      drain.migrations.push_back(answer);
    } else {
      split.clear();
      rule_out(hosts.front(), "it refused: " + answer.reason());
    }
  }

  auto& candidates = *drain.placement.mutable_candidates();
  if (drain.migrations.empty()) candidates.Add(refusals.begin(), refusals.end());
  for (const api::Host& host : hosts) candidates.Add(assess(group, host));
  if (!drain.migrations.empty()) {
    candidates.Add(refusals.begin(), refusals.end());
  } else if (split.empty()) {
    ASSIGN_OR_RETURN(split, propose({}));
  }
  drain.placement.mutable_split()->Add(split.begin(), split.end());
  if (!drain.migrations.empty()) return drain;

  if (order.split && !split.empty()) {
    ASSIGN_OR_RETURN(drain.migrations, start_split(client, order, drain.placement));
  } else {
    ASSIGN_OR_RETURN(drain.migrations.emplace_back(),
                     refuse(client, order.source, request_for(order, ""), group,
                            why_none_fits(order, drain.placement)));
  }
  return drain;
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
    ASSIGN_OR_RETURN(const bool current, clearance.is_current(client.store()));
    ASSIGN_OR_RETURN(const bool stands, clearance.stands());
    RETURN_IF_ERROR(check_not_given_up(given_up));
    if (!current || !stands) continue;
    api::StartMigrationRequest provided = request;
    provided.mutable_provisos()->insert(clearance.provisos.begin(), clearance.provisos.end());
    ASSIGN_OR_RETURN(const Migration started, agent.start_migration(provided));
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
  RETURN_IF_ERROR(source.get_host().status());  // A silent agent is found out sooner so.
  ASSIGN_OR_RETURN(const api::Census group, source.survey(order.staying));
  ASSIGN_OR_RETURN(const RuleMap rules, order.ignore_rules ? RuleMap() : read_rule_map(client));
  const Bindings bound = movers_among(rules.on(order.source), request_for(order, ""));
  return place(client, order, group, bound, rules);
}

}  // namespace caravan
