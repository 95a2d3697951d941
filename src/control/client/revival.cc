#include <algorithm>
#include <set>

#include "control/client/copies.h"
#include "control/client/sightings.h"
#include "control/client/vms.h"
#include "registry/calls/inventory.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/marks.h"
#include "registry/recovery/generation.h"

namespace caravan {
namespace {

// Once every host has spoken, a VM is on its owner, in an open migration, or in a finding.
Result<NamesByHost> possible_holders(const Client& client, const records::Vm& copy,
                                     const std::optional<records::Vm>& record) {
  const std::string& name = copy.name();
  NamesByHost holders;
  for (const std::string& host : std::set{copy.host(), record.value_or(copy).host()}) {
    holders[host] = {name};
    ASSIGN_OR_RETURN(const auto open, client.registry().open_migrations_of(host));
    for (const MigrationEntry& entry : open) {
      const api::Migration& status = entry.record.status();
      if (std::ranges::count(status.vms(), name) > 0)
        holders[status.source()] = holders[status.destination()] = {name};
    }
  }
  ASSIGN_OR_RETURN(Findings findings, read_findings(client.store(), {&copy, 1}));
  for (const auto& [host, finding] : findings[name]) {
    if (finding.has_copy()) holders[host] = {name};
  }
  holders.erase(copy.host());
  return holders;
}

// Only if the registry knows how the copy came to be stopped does it know where the VM went then.
// What hosts remember is no proof, since any of them may have an old or empty disk too.
// Nor are `traces` from an earlier generation, since the VM may have moved on in what was lost. No
// open migration outlives a loss.
Status check_history_known(const Client& client, const records::Vm& copy, const std::string& round,
                           std::vector<KeyRange> traces) {
  if (!round.empty()) {
    const Result<MigrationEntry> recorded = client.registry().migration(round);
    if (recorded.ok() ? recorded->open : !absl::IsNotFound(recorded.status()))
      return recorded.status();
    traces = {KeyRange::only(keys::migration_record(round))};
  }
  ASSIGN_OR_RETURN(const Snapshot now, client.store().read({KeyRange::only(keys::generation())}));
  Transaction all_old{.ordered = true};
  for (const KeyRange& trace : traces)
    all_old.conditions.push_back(
        Condition::not_written_since(trace, Revision{generation_in(now).revision()}));
  ASSIGN_OR_RETURN(const bool unknown, try_write(client.store(), all_old));
  if (!unknown) return ok();
  return error(
      Code::kFailedPrecondition,
      "etcd has forgotten why this copy was stopped, so {} may have gone to a host that etcd "
      "does not know: compare `caravan host list` with your machines, and use --force if "
      "none can be running it",
      copy.name());
}

// The revival is on record, and the host has yet to hear so.
bool is_being_revived(const records::Vm& record, const std::string& host,
                      const api::VmList::Copy& copy) {
  return record.host() == host && record.uid() == copy.uid() && copy.alive() &&
         record.epoch() >= copy.epoch() + kRevivalLeap;
}

}  // namespace

// The record is read first. Whatever makes the VM run on a host after that host has answered must
// change the record, and then the agent refuses.
Status revive_vm(const Client& client, const std::string& name, const std::string& host,
                 bool force) {
  if (!force) RETURN_IF_ERROR(check_nobody_awaited(client.store(), "revive a VM without --force"));
  ASSIGN_OR_RETURN(const std::optional<records::Vm> record, client.registry().record_of(name));
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host));
  ASSIGN_OR_RETURN(const api::VmList chosen, agent.find_copy(name));
  RETURN_IF_ERROR(check_quarantined(chosen, name, host));
  records::Vm copy;
  copy.set_name(name);
  copy.set_host(host);
  copy.set_uid(chosen.copy().uid());
  std::vector<KeyRange> ranges = marks_against({&copy, 1});
  ranges.push_back(KeyRange::only(keys::tombstone(host, std::to_string(copy.uid()))));
  ASSIGN_OR_RETURN(const Snapshot marks, client.store().read(ranges));
  if (is_deleted_for_good(marks, copy)) {
    return error(
        Code::kFailedPrecondition,
        "VM {0} has been deleted with --force; free this copy with `caravan vm discard {0} "
        "--host {1}`",
        name, host);
  }

  copy.set_epoch(chosen.copy().epoch());
  ASSIGN_OR_RETURN(const bool outdated, was_outdated_when_given_up(client.store(), copy));
  if (outdated && !record && !force) {
    return error(Code::kFailedPrecondition,
                 "VM {} was given up with its host, and had run on since this copy was stopped; "
                 "use --force to run the copy without those writes",
                 name);
  }

  api::ReviveVmRequest request;
  request.set_name(name);
  request.set_recorded_epoch(record ? record->epoch() : 0);
  request.set_known_epoch(displaced_up_to(marks, copy));
  ASSIGN_OR_RETURN(const NamesByHost others, possible_holders(client, copy, record));
  const auto find_copy = [&](const AgentClient& other, const AgentClient::Names&) {
    return other.find_copy(name);
  };
  ASSIGN_OR_RETURN(const auto answers, call_each_host(client, others, find_copy));
  bool went_nowhere = false;
  for (const auto& [other, found] : answers) {
    if (!found.ok()) {
      if (force || absl::IsNotFound(found.status())) continue;  // Then it has been deleted.
      return error(
          Code::kUnavailable,
          "host {} does not answer, and may be running {}: start its agent, or use --force if "
          "it is gone for good",
          other, name);
    }
    RETURN_IF_ERROR(check_revivable_beside(*found, chosen, force));
    if (!force && record && is_being_revived(*record, other, found->copy())) {
      return error(Code::kFailedPrecondition,
                   "the copy of {0} on {1} has been revived; if it does not run soon, repeat "
                   "`caravan vm revive {0} --host {1}`",
                   name, other);
    }
    went_nowhere |= are_twins(found->copy(), chosen.copy());
    if (found->copy().uid() == copy.uid())
      request.set_known_epoch(std::max(request.known_epoch(), found->copy().epoch()));
  }
  const bool only_on_disk = !chosen.vms().empty() && chosen.vms(0).pid() == 0;
  if (!force && only_on_disk && record && record->uid() == copy.uid() &&
      record->epoch() >= copy.epoch() + kRevivalLeap) {
    return error(Code::kFailedPrecondition,
                 "VM {} has been revived since this copy was written to disk, and may have run; "
                 "use --force to go back to the copy",
                 name);
  }
  if (!force && !went_nowhere) {
    if (record && record->uid() == copy.uid() && record->epoch() >= chosen.copy().epoch())
      ranges.push_back(KeyRange::only(keys::vm(name)));
    RETURN_IF_ERROR(check_history_known(client, copy, chosen.copy().migration(), ranges));
  }
  return client.registry().permit_revival(host, name, VmId{copy.uid()},
                                          Epoch{request.recorded_epoch()},
                                          [&] { return agent.revive_vm(request); });
}

}  // namespace caravan
