#include "control/client/retirement.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <thread>

#include "control/client/hosts.h"
#include "control/client/namesakes.h"
#include "control/client/sightings.h"
#include "control/client/templates.h"
#include "registry/calls/inventory.h"
#include "registry/records/access.h"
#include "registry/records/host_removal.h"
#include "registry/records/keys.h"
#include "registry/records/labels.h"
#include "registry/recovery/generation.h"
#include "registry/recovery/roll_call.h"
#include "registry/store/guarded_store.h"

namespace caravan {
namespace {

// A sign of life outlasts an agent that was killed by a few seconds, so those are waited out.
// They begin only once its keeper has been missed, if that member has restarted or been restored.
Result<bool> agent_runs(const Client& client, const std::string& name) {
  constexpr Duration kPatience = 3 * kLongestSilence;
  const auto answers = [&]() -> Result<bool> {
    const Result<api::Host> shown = show_host(client, name);
    if (!absl::IsDataLoss(shown.status())) RETURN_IF_ERROR(shown.status());
    return shown.ok() && shown->pid() != 0;
  };
  if (Result<bool> at_once = answers(); !at_once.ok() || *at_once) return at_once;
  const Instant end = Clock::now() + kPatience;
  for (bool waited = false; Clock::now() < end; waited = true) {
    ASSIGN_OR_RETURN(const bool alive, client.registry().is_alive(name));
    // It may have come back meanwhile, and then lost only the registry.
    if (!alive) return waited ? answers() : false;
    std::this_thread::sleep_for(200ms);
  }
  return true;
}

// What is left of a host in the registry.
struct Estate {
  std::vector<records::Vm> vms;
  std::vector<records::Vm> unrecorded;  // Its copies of VMs that have no record.
  std::vector<std::string> to_close;    // Migrations.
  // By uid and by the epoch in which a migration has left the VM on this host: the other end, which
  // cannot be asked, and may have the only copy. In any other epoch the VM has been revived or has
  // moved since, and that copy is out of date.
  std::map<std::pair<uint64_t, uint64_t>, std::string> heirs;
  std::set<std::string> entrusted;  // The names of those VMs.
  Losses losses;
  std::vector<Condition> copies_stay;  // Those of its templates that other hosts have.
};

// Whether the host has a copy of one of its VMs that the migration has yet to settle or has left in
// quarantine, or does not say.
bool may_hold_copies(const Client& client, const std::string& host, const api::Migration& status) {
  const Result<AgentClient> agent = client.agent(host);
  if (!agent.ok()) return true;
  const auto vms = agent->list_vms({status.vms().begin(), status.vms().end()});
  return !vms.ok() || std::ranges::any_of(*vms, [&](const api::Vm& vm) {
    return vm.state() == api::Vm::UNKNOWN ||
           (vm.state() == api::Vm::MIGRATING &&
            migration_of(vm.migration()) == migration_of(status.id()));
  });
}

// Those of which, by etcd's account, `host` may have the only copies.
std::vector<records::Vm> entrusted_to(const std::string& host, const MigrationEntry& entry) {
  const Account& account = entry.account;
  std::vector<records::Vm> vms;
  for (const records::Vm& vm : entry.record.vms()) {
    const auto among = [&](const auto& names) { return std::ranges::count(names, vm.name()) > 0; };
    if ((!account.state && !among(account.confirmed)) || among(account.unconfirmed) ||
        (account.keeper == host && among(account.at_risk)))
      vms.push_back(vm);
  }
  return vms;
}

// Nothing here decides a migration that another host could still have a say in.
Status add_migration(const Client& client, const std::string& name, const MigrationEntry& entry,
                     Estate& estate) {
  const api::Migration& status = entry.record.status();
  if (entry.is_over_without_source()) {
    estate.to_close.push_back(status.id());
    return ok();
  }
  const bool is_source = status.source() == name;
  const std::string& other = is_source ? status.destination() : status.source();
  const Result<bool> peer_runs = agent_runs(client, other);
  const bool peer_deleted = absl::IsNotFound(peer_runs.status());
  if (!peer_deleted) RETURN_IF_ERROR(peer_runs.status());
  // Once it has ended, all that keeps its record open is that a host may have copies.
  const bool ended = entry.account.state && is_final(*entry.account.state);
  const std::vector<records::Vm> entrusted = entrusted_to(other, entry);
  if (peer_deleted || (*peer_runs ? !may_hold_copies(client, other, status)
                                  : is_source && ended && entrusted.empty())) {
    estate.to_close.push_back(status.id());
  } else if (!*peer_runs) {
    for (const records::Vm& vm : entrusted) {
      estate.entrusted.insert(vm.name());
      estate.heirs[{vm.uid(), vm.epoch() + (is_source ? 0 : 1)}] = other;
      if (is_source) estate.heirs[{vm.uid(), vm.epoch() + 2}] = other;  // It was taken back.
    }
  } else {
    return error(
        Code::kFailedPrecondition,
        "{0} has yet to settle migration {1} with {2}, and may hold the only copies of its "
        "VMs; see `caravan migration show {1}`, and revive or discard what {0} has in quarantine",
        other, status.id(), name);
  }
  estate.losses.migrations.push_back(status.id());
  return ok();
}

// Those that are stopped, or have no record. The registry has a finding of a copy from the moment
// that it orders it stopped, and the host's figures may come later or never.
Result<std::set<std::string>> copies_on(const Client& client, const std::string& host,
                                        std::vector<records::Vm>& unrecorded) {
  ASSIGN_OR_RETURN(const Snapshot said,
                   client.store().read({KeyRange::under(keys::finding_on(host)),
                                        KeyRange::only(keys::figures(host))}));
  const auto figures = decode<api::Host>(said, keys::figures(host)).value_or(api::Host());
  std::set<std::string> names(figures.vms_set_aside().begin(), figures.vms_set_aside().end());
  for (const std::string& name : names_under(said, keys::finding_on(host))) {
    const auto finding = decode<records::Finding>(said, keys::finding_on(host, name));
    // A host that has been asked, and has not said that it lacks the VM, may have it.
    if (!finding.ok() || finding->has_copy() || finding->word() != records::Finding::LACKS)
      names.insert(name);
    if (!finding.ok() || !finding->has_copy()) continue;
    ASSIGN_OR_RETURN(const std::optional<records::Vm> record, client.registry().record_of(name));
    if (!record || is_namesake(finding->copy(), *record)) unrecorded.push_back(finding->copy());
  }
  return names;
}

Result<Estate> estate_of(const Client& client, const std::string& name) {
  Registry& registry = client.registry();
  Estate estate;
  ASSIGN_OR_RETURN(const auto open, registry.open_migrations_of(name));
  for (const MigrationEntry& entry : open)
    RETURN_IF_ERROR(add_migration(client, name, entry, estate));

  ASSIGN_OR_RETURN(estate.vms, registry.vms_on(name));
  std::vector<std::string>& vms = estate.losses.vms;
  for (const records::Vm& vm : estate.vms) vms.push_back(vm.name());
  ASSIGN_OR_RETURN(const std::set<std::string> copies, copies_on(client, name, estate.unrecorded));
  for (const std::string& vm : copies) {
    if (std::ranges::count(vms, vm) == 0) vms.push_back(vm);
  }

  ASSIGN_OR_RETURN(const Snapshot before,
                   client.store().read({KeyRange::only(keys::generation())}));
  ASSIGN_OR_RETURN(const LastCopies last, last_copies_on(client, name));
  estate.losses.templates.assign(last.names.begin(), last.names.end());
  // The first key is written when a host drops a template, the second when it is deleted, and the
  // third when a roll takes it in hand.
  for (const std::string& holder : last.other_holders) {
    for (const auto key : {keys::removals, keys::incarnation, keys::held})
      estate.copies_stay.push_back(
          Condition::not_written_since(KeyRange::only(key(holder)), before.revision));
  }
  return estate;
}

Status check_nothing_lost(const std::string& name, const Losses& losses) {
  std::vector<std::string> parts;
  const auto add = [&](const char* what, const std::vector<std::string>& names) {
    if (!names.empty()) parts.push_back(fmt::format("{} {}", what, absl::StrJoin(names, ", ")));
  };
  add("the VMs", losses.vms);
  add("the last copy of the templates", losses.templates);
  add("the unsettled migrations", losses.migrations);
  if (parts.empty()) return ok();
  return error(Code::kFailedPrecondition,
               "host {} has {}; start its agent and save them with `caravan drain` and `caravan "
               "template copy`, or give them up for good with --force",
               name, absl::StrJoin(parts, ", and "));
}

// After a loss of data, the records say only what the host once had.
Status check_all_is_known(Store& store, const std::string& name, bool force, Losses& losses) {
  ASSIGN_OR_RETURN(const Hearing hearing, hearing_of(store, name));
  const Status confirmed = check_confirmed(store, "delete a host without --force");
  if (!force || !absl::IsFailedPrecondition(confirmed)) RETURN_IF_ERROR(confirmed);
  losses.may_be_more = hearing.awaited || hearing.given_up || !confirmed.ok();
  if (hearing.awaited && !force) {
    return error(Code::kFailedPrecondition,
                 "host {} has not said what it has since etcd lost data, and may have VMs; start "
                 "its agent, or give up whatever it has with --force",
                 name);
  }
  if (losses.vms.empty()) return ok();
  return check_nobody_awaited(store, fmt::format("give up VMs that may have left {}", name), name);
}

// Only the destination can say which VMs it has taken over, so the record waits for one that is
// still in the fleet. It may have done so since the estate was appraised.
Status close(Registry& registry, const std::string& id, const std::string& deleted) {
  ASSIGN_OR_RETURN(const MigrationEntry entry, registry.migration(id));
  const std::string& destination = entry.record.status().destination();
  if (!entry.account.unconfirmed.empty() && destination != deleted) {
    const Status known = registry.host(destination).status();
    if (!absl::IsNotFound(known)) return known;
  }
  api::Migration status = entry.end_without_source();
  if (!is_final(status)) {
    status.set_state(api::Migration::ABORTED);
    status.set_reason(fmt::format("host {} was deleted", deleted));
  }
  return registry.close_migration(status, /*overwrite=*/false);
}

// Those that have no record by now, and of which a host that is left may have a copy to revive.
// One from before the VM's last move or revival is out of date, and makes up for nothing.
std::set<std::string> kept_elsewhere(const Client& client, const Estate& estate) {
  std::vector<records::Vm> vms = estate.vms;
  vms.insert(vms.end(), estate.unrecorded.begin(), estate.unrecorded.end());
  Result<Findings> findings = read_findings(client.store(), vms);
  std::set<std::string> names;
  for (const records::Vm& vm : vms) {
    const auto has_it = [&](const auto& each) {
      const records::Vm& copy = each.second.copy();
      return each.first != vm.host() && copy.uid() == vm.uid() && copy.epoch() + 1 >= vm.epoch();
    };
    if (findings.ok() && std::ranges::any_of((*findings)[vm.name()], has_it))
      names.insert(vm.name());
  }
  return names;
}

// Which VMs are lost shows once the host has gone.
void tell_copies_from_losses(const Client& client, Estate& estate) {
  std::vector<std::string> others = estate.losses.vms;
  for (const records::Vm& vm : estate.vms) std::erase(others, vm.name());
  for (const records::Vm& vm : estate.unrecorded) std::erase(others, vm.name());
  std::vector<std::string>& copies = estate.losses.copies;
  const Result<std::vector<Sighting>> sightings = look_for_names(client, others);
  if (!sightings.ok()) copies = others;
  for (const Sighting& each : sightings.value_or(std::vector<Sighting>())) {
    if (each.vm.state() != api::Vm::LOST) copies.push_back(each.vm.name());
  }
  for (const std::string& vm : kept_elsewhere(client, estate)) {
    if (std::ranges::count(estate.losses.vms, vm) > 0 && std::ranges::count(copies, vm) == 0)
      copies.push_back(vm);
  }
  for (const std::string& vm : copies) std::erase(estate.losses.vms, vm);
}

}  // namespace

Result<Losses> delete_host(const Client& client, const std::string& name, bool force) {
  ASSIGN_OR_RETURN(const Snapshot before,
                   client.store().read({KeyRange::only(keys::generation())}));
  ASSIGN_OR_RETURN(const Hearing hearing, hearing_of(client.store(), name));
  const Result<bool> running = agent_runs(client, name);
  // A host that joined after the snapshot has no record.
  if (!absl::IsNotFound(running.status()) || !(hearing.awaited || hearing.given_up))
    RETURN_IF_ERROR(running.status());
  if (running.value_or(false)) {
    return error(
        Code::kFailedPrecondition,
        "the agent of host {} is running: drain the host, stop its agent, and then delete it",
        name);
  }
  ASSIGN_OR_RETURN(Estate estate, estate_of(client, name));
  RETURN_IF_ERROR(check_all_is_known(client.store(), name, force, estate.losses));
  if (!force) RETURN_IF_ERROR(check_nothing_lost(name, estate.losses));

  HostRemoval removal{name, client.operator_name(), before.revision, generation_in(before).id(),
                      estate.vms};
  removal.unrecorded = estate.unrecorded;
  if (!force) removal.grounds = estate.copies_stay;
  // A copy in quarantine goes with the host, but its VM is not lost if the heir has the record.
  for (const records::Vm& vm : estate.vms) {
    const auto heir = estate.heirs.find({vm.uid(), vm.epoch()});
    if (heir != estate.heirs.end()) {
      removal.heirs[vm.name()] = heir->second;
    } else {
      estate.entrusted.erase(vm.name());
    }
  }
  for (const std::string& vm : estate.entrusted) std::erase(estate.losses.vms, vm);
  ASSIGN_OR_RETURN(const Revision removed_at, remove_host(client.store(), removal));

  // The rest only tidies up. Labels bind no later VM, and nobody waits for a deleted host to close
  // a migration. If the host is back by now, its agent does that.
  std::erase_if(estate.vms, [&](const auto& vm) { return removal.heirs.contains(vm.name()); });
  erase_labels(client.store(), estate.vms).IgnoreError();
  const auto while_deleted = std::make_shared<GuardedStore>(client.store());
  while_deleted->guard({KeyRange::only(keys::incarnation(name))}, removed_at);
  Registry registry(while_deleted);
  for (const std::string& id : estate.to_close) {
    if (absl::IsUnavailable(close(registry, id, name))) break;
  }
  tell_copies_from_losses(client, estate);
  return estate.losses;
}

}  // namespace caravan
