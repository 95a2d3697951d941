#include "control/client/migrations.h"

#include <absl/strings/str_join.h>

#include <thread>

#include "base/units.h"
#include "control/client/parallel.h"
#include "control/client/short_ids.h"
#include "control/client/unsettled.h"

namespace caravan {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kPatience = 30s;

std::string silence_of(const api::Migration& status) {
  return fmt::format("the source, {}, does not answer", status.source());
}

// Brings `status` up to date with what the registry knows, for when the source cannot be asked.
api::Migration as_recorded(api::Migration status, const MigrationEntry& entry) {
  if (!entry.open) {
    // When it was the destination that closed the record, the source's last figures are newer.
    const api::Migration& closed = entry.record.status();
    if (closed.seconds() >= status.seconds()) return closed;
    status.set_reason(closed.reason());
    entry.account.apply_to(status);
    return status;
  }
  // A round that has been confirmed is no end, but it is newer than either of these.
  const bool outdated =
      status.state() == api::Migration::ADMITTING || status.state() == api::Migration::UNCONFIRMED;
  if (outdated && !entry.account.confirmed.empty()) status.set_state(api::Migration::COPYING);
  entry.account.apply_to(status);
  // A host that may still have the only copies must not be switched off on this word.
  const Account& account = entry.account;
  const bool kept_there = account.keeper == status.destination() && !account.at_risk.empty();
  if (kept_there || (status.state() == api::Migration::COMMITTED && !account.at_risk.empty()))
    status.set_state(api::Migration::UNCONFIRMED);
  status.clear_missing_vms();  // Only the source can say that it has no copy.
  std::string reason = silence_of(status);
  if (is_final(status)) reason += "; the outcome is from the registry";
  if (kept_there) {
    reason += account.warning(account.at_risk);
  } else if (!account.left_out.empty()) {
    reason += fmt::format(", and only {} can have copies of {}", status.source(),
                          absl::StrJoin(account.left_out, ", "));
  }
  status.set_reason(reason);
  return status;
}

// The source knows best. It may still be in doubt of a migration that the destination has closed.
api::Migration current_status(const Client& client, const MigrationEntry& entry) {
  api::Migration status = as_recorded(entry.record.status(), entry);
  const Result<AgentClient> source = client.agent(status.source());
  const auto take_one = [&](const api::Migration& live) {
    status = live;
    return false;
  };
  if (source.ok()) source->sample_migration(status.id(), take_one).IgnoreError();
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
    return entry.open ? current_status(client, entry) : entry.record.status();
  });
}

Result<api::Migration> show_migration(const Client& client, const std::string& id) {
  ASSIGN_OR_RETURN(const MigrationEntry entry, find_migration(client.registry(), id));
  return current_status(client, entry);
}

Result<api::Migration> watch_migration(
    const Client& client, api::Migration status,
    const std::function<bool(const api::Migration&)>& on_status) {
  const std::string id = status.id();
  bool watching = true;
  const auto report = [&](const api::Migration& latest) {
    status = latest;
    watching = on_status(status) && !is_final(status);
    return watching;
  };

  Result<AgentClient> source = client.agent(status.source());
  Instant last_sign = Clock::now();
  for (report(status); watching;) {
    if (source.ok() && source->sample_migration(id, report).ok()) {
      last_sign = Clock::now();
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
