#include "control/placement/drain.h"

#include <algorithm>

#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"
#include "control/client/migrations.h"
#include "control/client/sightings.h"
#include "control/client/unsettled.h"
#include "control/placement/neighbours.h"
#include "control/placement/rule_store.h"
#include "plan/layout.h"
#include "plan/placement.h"
#include "plan/split.h"

namespace caravan {
namespace {

using api::Migration;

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
  const Deed deed{request.drain() || request.part_of_drain() ? "drain" : "migrate",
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

Bindings bindings_among(Bindings bindings, const VmNames& vms) {
  std::erase_if(bindings, [&](const Binding& each) { return !vms.contains(each.vm); });
  return bindings;
}

// A lost VM goes nowhere anyway, and its agent no longer knows its name.
Status forget_lost(const Client& client, const std::string& source,
                   api::StartMigrationRequest& request) {
  if (!request.drain() || request.vms().empty()) return ok();
  ASSIGN_OR_RETURN(const std::vector<Sighting> staying,
                   look_for_names(client, {request.vms().begin(), request.vms().end()}));
  VmNames lost;
  for (const Sighting& each : staying) {
    if (each.vm.state() == api::Vm::LOST && each.vm.host() == source) lost.insert(each.vm.name());
  }
  auto& names = *request.mutable_vms();
  names.erase(std::remove_if(names.begin(), names.end(),
                             [&](const std::string& vm) { return lost.contains(vm); }),
              names.end());
  return ok();
}

Result<Migration> refuse_by_rule(const Client& client, const std::string& source,
                                 const api::StartMigrationRequest& request,
                                 const std::string& obstacle) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(source));
  ASSIGN_OR_RETURN(const api::Census all, agent.survey({}));
  VmNames movers = names_in(all);
  std::erase_if(movers, [&](const std::string& vm) { return !moves(request, vm); });
  return refuse(client, source, request, part_of(all, movers),
                obstacle +
                    "; see `caravan rule list`; `caravan drain` and `caravan migrate` can leave "
                    "that VM out, or take --ignore-rules");
}

// Waits for the destination's answer, for as long as the caller does. One that is suspended has no
// guests to show until it has been admitted.
Result<Migration> await_answer(const Client& client, const Migration& started,
                               const GivenUp& given_up) {
  return watch_migration(client, started, [&](const Migration& latest) {
    const bool unanswered = latest.state() == Migration::ADMITTING ||
                            (latest.waits_for() == Migration::LINK && latest.guests().empty());
    return unanswered && check_not_given_up(given_up).ok();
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

// Finds hosts for a drain's VMs. What a neighbour does not admit is offered to the others.
class Placer {
 public:
  Placer(const Client& client, const DrainOrder& order, const api::Census& group,
         const RuleMap& rules)
      : client_(client), order_(order), group_(group), rules_(rules), rest_(group) {}

  Result<PlacedDrain> run() && {
    const Status status = place();
    const size_t started = drain_.migrations.size();
    if (status.ok()) return std::move(drain_);
    if (started == 0 || order_.options.dry_run() || is_unsettled(status)) return status;
    return unsettled(order_.source,
                     fmt::format("{}; but {} of the groups had started, and go on: see `caravan "
                                 "migration list --host {}`",
                                 message_of(status), started, order_.source));
  }

 private:
  Status place() {
    while (!rest_.guests().empty()) {
      ASSIGN_OR_RETURN(const Split plan, make_plan());
      if (!plan.empty()) {
        RETURN_IF_ERROR(offer(plan));
      } else if (!second_round_ && neighbours_.pardon_silent()) {
        second_round_ = patient_ = true;
      } else {
        break;
      }
    }
    drain_.neighbours = neighbours_.as_last_seen();
    drain_.placement = neighbours_.describe(/*refusals_first=*/!placed_whole());
    const Split& shown = admitted_.size() > 1 ? admitted_ : proposal_;
    drain_.placement.mutable_split()->Add(shown.begin(), shown.end());
    if (rest_.guests().empty()) return ok();
    api::Placement::Group unplaced;
    for (const std::string& vm : names_in(rest_)) unplaced.add_vms(vm);
    ASSIGN_OR_RETURN(Migration refusal, refuse(client_, order_.source, request_of(unplaced), rest_,
                                               why_none_fits(order_, drain_.placement)));
    drain_.migrations.push_back(std::move(refusal));
    return ok();
  }

  bool placed_whole() const { return rest_.guests().empty() && admitted_.size() == 1; }

  // Where to offer the VMs that have no host yet. It is empty if there is nowhere.
  Result<Split> make_plan() {
    const VmNames vms = names_in(rest_);
    const Bindings bound = bindings_among(rules_.on(order_.source), vms);
    ASSIGN_OR_RETURN(const auto fitting, neighbours_.fitting(rest_, bound));
    const double enough = order_.split || order_.options.dry_run() ? 1 : kExpectedGrowth;
    proposal_.clear();
    if (fitting.empty() || headroom_with(rest_, fitting.front()).cover() < enough) {
      ASSIGN_OR_RETURN(proposal_,
                       neighbours_.divide(rest_, bound, /*last_resort=*/fitting.empty()));
    }
    if (order_.split && !proposal_.empty()) return proposal_;
    if (fitting.empty()) return Split();
    if (!second_round_)
      patient_ = !order_.split && fitting.size() == 1 && !neighbours_.any_silent();
    api::Placement::Group all;
    all.set_destination(fitting.front().name());
    all.mutable_vms()->Add(vms.begin(), vms.end());
    all.set_need_bytes(need_bytes(rest_, fitting.front()));
    all.set_tight(headroom_with(rest_, fitting.front()).is_tight());
    return Split{all};
  }

  api::StartMigrationRequest request_of(const api::Placement::Group& part) const {
    api::StartMigrationRequest request = request_for(order_, part.destination());
    request.set_skip_if_silent(!patient_);
    if (part.vms_size() == group_.guests_size()) return request;
    request.set_drain(false);
    request.set_part_of_drain(true);
    *request.mutable_vms() = part.vms();
    return request;
  }

  // An agent checks this for one group, but by then the others would have started.
  Status check_none_moves() const {
    ASSIGN_OR_RETURN(const AgentClient agent, client_.agent(order_.source));
    const VmNames names = names_in(rest_);
    ASSIGN_OR_RETURN(const AgentClient::Vms vms, agent.list_vms({names.begin(), names.end()}));
    for (const api::Vm& vm : vms) {
      if (vm.migration().empty()) continue;
      return error(Code::kFailedPrecondition,
                   "VM {} is in migration {}; try again when that is over", vm.name(),
                   vm.migration());
    }
    return ok();
  }

  // Takes the VMs that have gone since the survey out of `part`. Nothing starts if none is left.
  Result<std::optional<Migration>> start(api::Placement::Group& part) const {
    while (!part.vms().empty()) {
      Result<Migration> status =
          start_migration(client_, order_.source, request_of(part), order_.ignore_rules,
                          order_.given_up, order_.before_start);
      if (!absl::IsNotFound(status.status())) return status;
      ASSIGN_OR_RETURN(const AgentClient agent, client_.agent(order_.source));
      ASSIGN_OR_RETURN(const api::Census now, agent.survey({}));
      const VmNames present = names_in(now);
      auto& vms = *part.mutable_vms();
      const auto gone = std::remove_if(
          vms.begin(), vms.end(), [&](const std::string& vm) { return !present.contains(vm); });
      if (gone == vms.end()) return status;
      vms.erase(gone, vms.end());
    }
    return std::nullopt;
  }

  // All parts start before any is followed, so that none depends on the caller staying. Admission
  // is atomic, so of two drains that race for a host's room, one is refused and goes on.
  Status offer(Split plan) {
    if (plan.size() > 1) RETURN_IF_ERROR(check_none_moves());
    std::vector<Migration>& started = drain_.migrations;
    size_t next = started.size();
    for (api::Placement::Group& part : plan) {
      ASSIGN_OR_RETURN(std::optional<Migration> status, start(part));
      if (status) started.push_back(*std::move(status));
    }
    std::erase_if(plan, [](const api::Placement::Group& part) { return part.vms().empty(); });
    VmNames refused;
    for (const api::Placement::Group& part : plan) {
      ASSIGN_OR_RETURN(const Migration answer,
                       await_answer(client_, started[next], order_.given_up));
      const VmNames vms(part.vms().begin(), part.vms().end());
      if (answer.state() != Migration::REFUSED) {
        started[next++] = answer;
        admitted_.push_back(part);
        if (order_.options.dry_run()) neighbours_.pretend(part.destination(), part_of(group_, vms));
        continue;
      }
      started.erase(started.begin() + next);
      refused.insert(vms.begin(), vms.end());
      neighbours_.note_refusal(part.destination(), answer, part_of(group_, vms),
                               /*of_a_part=*/plan.size() > 1);
    }
    patient_ = false;
    rest_ = part_of(group_, refused);
    return ok();
  }

  const Client& client_;
  const DrainOrder& order_;
  const api::Census& group_;
  const RuleMap& rules_;
  Neighbours neighbours_{client_, order_.source, rules_};
  api::Census rest_;  // The VMs that no host has admitted.
  Split admitted_;
  Split proposal_;
  // Silent neighbours get a second round. Only one offer waits, so that many cost no more than one.
  bool second_round_ = false;
  bool patient_ = false;
  PlacedDrain drain_;
};

}  // namespace

Result<Migration> start_migration(const Client& client, const std::string& source,
                                  const api::StartMigrationRequest& request, bool ignore_rules,
                                  const GivenUp& given_up, const BeforeStart& before_start) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(source));
  // All that can take long comes before the last look at the turns and at the caller.
  RETURN_IF_ERROR(agent.get_host().status());
  api::StartMigrationRequest of_the_living = request;
  RETURN_IF_ERROR(forget_lost(client, source, of_the_living));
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
    api::StartMigrationRequest provided = of_the_living;
    provided.mutable_provisos()->insert(clearance.provisos.begin(), clearance.provisos.end());
    if (before_start) RETURN_IF_ERROR(before_start(provided));
    ASSIGN_OR_RETURN(const Migration started, send_start(client, agent, provided));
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
                                   order.ignore_rules, order.given_up, order.before_start));
  return await_answer(client, started, order.given_up);
}

Result<PlacedDrain> place_drain(const Client& client, const DrainOrder& order) {
  ASSIGN_OR_RETURN(const AgentClient source, client.agent(order.source));
  RETURN_IF_ERROR(source.get_host().status());  // A silent agent is found out sooner so.
  api::StartMigrationRequest request = request_for(order, "");
  RETURN_IF_ERROR(forget_lost(client, order.source, request));
  ASSIGN_OR_RETURN(const api::Census group,
                   source.survey({request.vms().begin(), request.vms().end()}));
  ASSIGN_OR_RETURN(const RuleMap rules, order.ignore_rules ? RuleMap() : read_rule_map(client));
  const VmNames vms = names_in(group);
  PlacedDrain drain;
  if (!vms.empty() && why_held(bindings_among(rules.on(order.source), vms)).empty()) {
    ASSIGN_OR_RETURN(drain, Placer(client, order, group, rules).run());
    if (!drain.migrations.empty()) return drain;  // Otherwise all have gone meanwhile.
  }
  // The destination makes no difference.
  ASSIGN_OR_RETURN(drain.migrations.emplace_back(), offer_drain(client, order, ""));
  return drain;
}

}  // namespace caravan
