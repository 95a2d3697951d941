#include "control/client/migrations.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <future>
#include <system_error>
#include <thread>

#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"
#include "control/client/parallel.h"
#include "control/client/short_ids.h"
#include "control/client/sightings.h"
#include "control/client/unsettled.h"
#include "migration/evidence/evidence.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kPatience = 30s;
// A source that knows the outcome may still have a lease to wait out, or memory to free.
constexpr Duration kCatchUp = 15s;
constexpr Duration kCatchUpInDoubt = 3s;
// Enough to get past a member of etcd that is frozen.
constexpr Duration kKeepingWait = 750ms;

std::string silence_of(const api::Migration& status) {
  return fmt::format("the source, {}, does not answer", status.source());
}

// Brings `status` up to date with what the registry knows, for when the source cannot be asked.
api::Migration as_recorded(api::Migration status, const MigrationEntry& entry) {
  if (!entry.open && (has_figures(entry.record.status()) || status.seconds() == 0))
    return entry.record.status();
  if (entry.is_over_without_source() || (entry.source_deleted && entry.ending))
    return entry.end_without_source();
  if (entry.ending) return *entry.ending;
  // The source's last figures are not those of the end.
  if (entry.account.state && is_final(*entry.account.state)) disown_figures(status);
  if (!entry.open) {
    status.set_reason(entry.record.status().reason());
    entry.account.apply_to(status);
    return status;
  }
  // A round that has been confirmed is no end, but it is newer than either of these.
  const bool outdated =
      status.state() == api::Migration::ADMITTING || status.state() == api::Migration::UNCONFIRMED;
  if (outdated && !entry.account.confirmed.empty()) status.set_state(api::Migration::COPYING);
  GroupEvidence all(status);
  for (const std::string& vm : entry.record.status().resolved_vms()) all[vm].resolved = true;
  all.write_to(status);
  entry.account.apply_to(status);
  // A host that may still have the only copies must not be switched off on this word.
  const Account& account = entry.account;
  const bool kept_there = account.keeper == status.destination() && !account.at_risk.empty();
  if (kept_there || !status.missing_vms().empty() ||
      (status.state() == api::Migration::COMMITTED && !account.at_risk.empty()))
    status.set_state(api::Migration::UNCONFIRMED);
  std::string reason = silence_of(status);
  if (is_final(status)) reason += "; the outcome is from the registry";
  if (kept_there) {
    reason += account.warning(account.at_risk);
  } else if (!account.left_out.empty()) {
    reason += fmt::format(", and only {} can have copies of {}", status.source(),
                          absl::StrJoin(account.left_out, ", "));
  }
  if (!status.missing_vms().empty()) {
    reason += fmt::format("; {} has said that it does not have {}", status.destination(),
                          absl::StrJoin(status.missing_vms(), ", "));
  }
  GroupEvidence(status).write_to(status);
  status.set_reason(reason);
  return status;
}

// A source without etcd may die before it has recorded its end. But etcd may be away for us too,
// and the operator must hear of the end all the same, so a slow write goes on in the background.
void keep_reported_end(const Client& client, const api::Migration& status) {
  if (!is_final(status)) return;
  const auto tried = std::make_shared<std::promise<void>>();
  const std::future<void> done = tried->get_future();
  auto keep = [held = std::optional(client), status, tried]() mutable {
    std::exchange(held, std::nullopt)->registry().keep_reported_end(status).IgnoreError();
    tried->set_value();
  };
  try {
    std::thread(keep).detach();
  } catch (const std::system_error&) {
    keep();  // A command has no spare threads, and so could wait for one for ever.
  }
  done.wait_for(kKeepingWait);
}

// The source knows best, but an end that the registry shows may have been reported while the source
// was silent, and must not be taken back. So a source that lags behind gets a moment to catch up.
api::Migration current_status(const Client& client, const MigrationEntry& entry) {
  api::Migration recorded = as_recorded(entry.record.status(), entry);
  const Result<AgentClient> source = client.agent(recorded.source());
  std::optional<api::Migration> live;
  bool lags = false;
  const Instant began = Clock::now();
  const auto take = [&](const api::Migration& latest) {
    live = latest;
    lags = is_final(recorded) && !is_final(latest) &&
           Clock::now() - began < (latest.in_doubt() ? kCatchUpInDoubt : kCatchUp);
    return lags;
  };
  while (source.ok() && source->sample_migration(recorded.id(), take).ok() && lags) continue;
  if (!live) {
    // The record has the phase in which it began, and the source may have reported an end since.
    if (!is_final(recorded) && recorded.state() != api::Migration::UNCONFIRMED)
      recorded.set_state(api::Migration::UNKNOWN);
    return recorded;
  }
  if (live->state() != recorded.state()) keep_reported_end(client, *live);
  if (is_final(*live) || !is_final(recorded)) return *live;
  recorded.set_in_doubt(live->in_doubt());
  recorded.set_reason(
      fmt::format("the outcome is from the registry, and {} has yet to act on it{}{}",
                  recorded.source(), live->reason().empty() ? "" : ": ", live->reason()));
  return recorded;
}

// A record is closed with copies in quarantine only if etcd had forgotten the migration, and then
// the source's later agents know nothing of it.
api::Migration with_quarantine_checked(const Client& client, api::Migration status) {
  if (status.quarantined_vms().empty()) return status;
  const AgentClient::Names names(status.quarantined_vms().begin(), status.quarantined_vms().end());
  const Result<AgentClient> source = client.agent(status.source());
  const Result<AgentClient::Vms> copies = source.ok() ? source->list_vms(names) : source.status();
  if (!copies.ok()) return status;
  AgentClient::Names gone = names;
  std::erase_if(gone, [&](const std::string& name) {
    const auto copy = std::ranges::find(*copies, name, &api::Vm::name);
    return copy != copies->end() && copy->state() == api::Vm::UNKNOWN;
  });
  // A copy may also have died, so its VM counts as resolved only if some host has it.
  const Result<std::vector<Sighting>> sightings = look_for_names(client, gone);
  const auto is_alive = [&](const std::string& name) {
    return sightings.ok() && std::ranges::any_of(*sightings, [&](const Sighting& each) {
             return each.vm.name() == name && each.owner == Sighting::Owner::kKnowsIt;
           });
  };
  GroupEvidence all(status);
  for (const std::string& name : gone)
    all[name] = {.committed = all[name].committed, .lacking = true, .resolved = is_alive(name)};
  all.write_to(status);
  return status;
}

Result<MigrationEntry> find_migration(Registry& registry, const std::string& id) {
  Result<MigrationEntry> exact = registry.migration(id);
  if (!absl::IsNotFound(exact.status())) return exact;
  ASSIGN_OR_RETURN(auto ids, registry.migration_ids(with_letter("migration", id)));
  ASSIGN_OR_RETURN(const std::string whole, whole_id("migration", id, std::move(ids)));
  return registry.migration(whole);
}

}  // namespace

Result<std::vector<api::Migration>> list_migrations(const Client& client,
                                                    const MigrationFilter& filter) {
  ASSIGN_OR_RETURN(const auto entries, client.registry().migrations(filter));
  return map_in_parallel(entries, [&](const MigrationEntry& entry) {
    api::Migration status = entry.open ? current_status(client, entry)
                                       : with_quarantine_checked(client, entry.record.status());
    status.clear_timeline();
    return status;
  });
}

Result<api::Migration> show_migration(const Client& client, const std::string& id) {
  if (api::Migration status; client.is_direct()) {
    const auto take = [&](const api::Migration& first) { return status = first, false; };
    RETURN_IF_ERROR(client.direct_agent().sample_migration(id, take));
    return status;
  }
  ASSIGN_OR_RETURN(const MigrationEntry entry, find_migration(client.registry(), id));
  const api::Migration status = current_status(client, entry);
  return entry.open ? status : with_quarantine_checked(client, status);
}

Result<bool> forestall_migration(const Client& client, const std::string& id) {
  const KeyRange mark = KeyRange::only(keys::forestalled(id));
  ASSIGN_OR_RETURN(const auto after,
                   client.store().transact(
                       {.conditions = {Condition::absent(KeyRange::under(keys::migration(id)))},
                        .writes = {{mark.begin, ""}},
                        .reads = {{mark}}}));
  return after.has(mark.begin);
}

Result<api::Migration> show_or_forestall(const Client& client, const std::string& id,
                                         const std::string& source) {
  Result<api::Migration> shown = show_migration(client, id);
  if (!absl::IsNotFound(shown.status())) return shown;
  RETURN_IF_ERROR(forestall_migration(client, id).status());
  shown = show_migration(client, id);
  if (!absl::IsNotFound(shown.status())) return shown;
  api::Migration status;
  status.set_id(id);
  status.set_source(source);
  status.set_state(api::Migration::REFUSED);
  status.set_reason("etcd has no record of it, and it can no longer start");
  return status;
}

Result<api::Migration> send_start(const Client& client, const AgentClient& source,
                                  api::StartMigrationRequest request) {
  if (request.id().empty() && !request.options().dry_run())
    request.set_id(migration_id(fresh_seed()));
  Result<api::Migration> started = source.start_migration(request);
  RETURN_IF_ERROR(call_off_if_unsettled(client, source, request.id(), started.status()));
  return started;
}

Status call_off_if_unsettled(const Client& client, const AgentClient& source, const std::string& id,
                             const Status& start) {
  if (!is_unsettled(start) || !forestall_migration(client, id).value_or(false)) return start;
  return error(Code::kDeadlineExceeded,
               "{} fell silent as it was asked to start a migration. That has been called off, so "
               "its VMs stay there",
               source.host());
}

Result<api::Migration> watch_migration(
    const Client& client, api::Migration status,
    const std::function<bool(const api::Migration&)>& on_status) {
  const std::string id = status.id();
  bool watching = true;
  const auto report = [&](const api::Migration& latest) {
    status = latest;
    watching = on_status(status) && !is_final(status) && !awaits_operator(status);
    return watching;
  };

  Result<AgentClient> source = client.agent(status.source());
  Instant last_sign = Clock::now();
  for (report(status); watching;) {
    if (source.ok() && source->sample_migration(id, report).ok()) {
      last_sign = Clock::now();
      keep_reported_end(client, status);
      continue;
    }
    status.set_reason(silence_of(status));
    const Result<MigrationEntry> entry = client.registry().migration(id);
    if (!report(entry.ok() ? as_recorded(status, *entry) : status)) break;

    if (Clock::now() - last_sign > kPatience) {
      return unsettled(status.source(),
                       fmt::format("the source, {0}, has been silent for {1}, and the outcome of "
                                   "migration {2} is not known: ask again with `caravan migration "
                                   "show {2}`",
                                   status.source(), format_duration(kPatience), id));
    }
    std::this_thread::sleep_for(kPollInterval);
    // A restarted agent may have a new address. Without etcd, the old one is the best guess.
    if (auto renewed = client.agent(status.source()); renewed.ok()) source = std::move(renewed);
  }
  return status;
}

}  // namespace caravan
