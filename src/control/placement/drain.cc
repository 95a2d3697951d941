#include "control/placement/drain.h"

#include <algorithm>

#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"
#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/client/sightings.h"
#include "control/placement/rule_store.h"
#include "plan/layout.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using api::Migration;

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

// A drain names the VMs that stay, and any other migration those that go.
bool moves(const api::StartMigrationRequest& request, const std::string& vm) {
  return (std::ranges::count(request.vms(), vm) > 0) != request.drain();
}

}  // namespace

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

// The source's turn must last until the migration has its record, and any other until the answer.
Result<Migration> await_record(const Client& client, const Migration& started, Clearance& clearance,
                               const GivenUp& given_up) {
  return watch_migration(client, started, [&](const Migration& latest) {
    if (latest.state() != Migration::ADMITTING || !check_not_given_up(given_up).ok()) return false;
    if (clearance.source_turn) {
      const Result<MigrationEntry> entry = client.registry().migration(started.id());
      if (entry.ok() && entry->open) clearance.source_turn.reset();
    }
    return clearance.source_turn || !clearance.turns.empty();
  });
}

api::StartMigrationRequest request_to_drain(const std::string& destination, const VmNames& staying,
                                            const api::MigrationOptions& options) {
  api::StartMigrationRequest request;
  request.set_destination(destination);
  request.set_drain(true);
  request.mutable_vms()->Assign(staying.begin(), staying.end());
  *request.mutable_options() = options;
  return request;
}

std::function<Bindings(Bindings)> movers_of(const api::StartMigrationRequest& request) {
  return [&request](Bindings all) {
    std::erase_if(all, [&](const Binding& each) { return !moves(request, each.vm); });
    return all;
  };
}

Result<Migration> start_migration(const Client& client, const std::string& source,
                                  const api::StartMigrationRequest& request, bool ignore_rules,
                                  const GivenUp& given_up, const BeforeStart& before_start) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(source));
  // All that can take long comes before the last look at the turns and at the caller.
  RETURN_IF_ERROR(await_agent(client, agent, given_up).status());
  api::StartMigrationRequest of_the_living = request;
  RETURN_IF_ERROR(forget_lost(client, source, of_the_living));
  std::vector<std::string> destinations;
  if (!request.destination().empty()) destinations = {request.destination()};
  while (true) {
    ASSIGN_OR_RETURN(
        Clearance clearance,
        ignore_rules ? Clearance()
                     : ask_clearance(client, source, movers_of(request), destinations, given_up));
    if (const std::string obstacle = clearance.obstacle_to(request.destination());
        !obstacle.empty())
      return refuse_by_rule(client, source, request, obstacle);
    ASSIGN_OR_RETURN(const bool current, clearance.is_current(client.store()));
    ASSIGN_OR_RETURN(const bool stands, clearance.stands());
    RETURN_IF_ERROR(check_not_given_up(given_up));
    if (!current || !stands) continue;
    api::StartMigrationRequest provided = of_the_living;
    provided.mutable_provisos()->insert(clearance.provisos.begin(), clearance.provisos.end());
    if (before_start) RETURN_IF_ERROR(before_start(provided));
    ASSIGN_OR_RETURN(const Migration started, send_start(client, agent, provided));
    if (request.options().dry_run()) clearance.source_turn.reset();  // It gets no record.
    if (!clearance.source_turn && clearance.turns.empty()) return started;
    ASSIGN_OR_RETURN(Migration answer, await_record(client, started, clearance, given_up));
    if (answer.state() != Migration::REFUSED ||
        (clearance.is_current(client.store()).value_or(true) && clearance.stands().value_or(true)))
      return answer;
  }
}

}  // namespace caravan
