// What the registry says of migrations, open and closed.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "base/ids.h"
#include "migration/evidence/evidence.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"
#include "registry/registry.h"

namespace caravan {
namespace {

KeyRange keys_of(const std::string& id) { return KeyRange::under(keys::migration(id)); }

Result<Decision> recorded_decision(const Snapshot& snapshot, const std::string& id) {
  ASSIGN_OR_RETURN(Decision decision, decision_in(snapshot, id));
  if (snapshot.has(keys::migration_record(id))) {
    ASSIGN_OR_RETURN(decision.record,
                     decode<records::Migration>(snapshot, keys::migration_record(id)));
  }
  return decision;
}

Result<std::vector<Decision>> rounds_in(const Snapshot& snapshot, const std::string& id) {
  std::vector<Decision> rounds;
  for (uint32_t number = 1; snapshot.has(keys::migration_record(round_id(id, number))); ++number) {
    ASSIGN_OR_RETURN(rounds.emplace_back(), recorded_decision(snapshot, round_id(id, number)));
  }
  return rounds;
}

std::optional<std::vector<std::string>> kept_in(const Snapshot& snapshot, const std::string& id) {
  if (!snapshot.has(keys::kept(id))) return std::nullopt;
  return std::vector<std::string>(
      absl::StrSplit(snapshot.value_of(keys::kept(id)), '\n', absl::SkipEmpty()));
}

bool is_refusal_of(const Account& account, const api::Migration& end) {
  return end.state() == api::Migration::REFUSED && account.state == api::Migration::ABORTED &&
         account.confirmed.empty() && account.left_out.empty() && account.at_risk.empty();
}

// NOT_FOUND also when an abort is all that is known of it. If it is open, `snapshot` must have the
// keys of its rounds too.
Result<MigrationEntry> migration_in(const Snapshot& snapshot, const std::string& id) {
  const bool closed = snapshot.has(keys::final_status(id));
  if (!closed && !snapshot.has(keys::migration_record(id))) return unknown_migration(id);
  ASSIGN_OR_RETURN(const Decision whole, recorded_decision(snapshot, id));
  MigrationEntry entry{whole, !closed};
  if (closed) {
    api::Migration& last = *entry.record.mutable_status();
    ASSIGN_OR_RETURN(last, decode<api::Migration>(snapshot, keys::final_status(id)));
    entry.account = {last.state(), {last.committed_vms().begin(), last.committed_vms().end()}};
  } else {
    ASSIGN_OR_RETURN(const std::vector<Decision> rounds, rounds_in(snapshot, id));
    entry.account = account_of(whole, rounds);
    const Result<api::Migration> ending = decode<api::Migration>(snapshot, keys::ending(id));
    if (ending.ok() && is_final(*ending)) entry.ending = *ending;
    // A refusal is decided as an abort, and only its source can tell the two apart.
    if (entry.ending && is_refusal_of(entry.account, *entry.ending))
      entry.account.state = api::Migration::REFUSED;
    entry.kept = kept_in(snapshot, id);
    for (const std::string& vm : names_under(snapshot, keys::revived(id)))
      entry.record.mutable_status()->add_resolved_vms(vm);
  }
  // Only the agent that drove it to its end has timed it.
  api::Migration& status = *entry.record.mutable_status();
  if (status.seconds() == 0 && !status.vms().empty() && has_figures(status)) disown_figures(status);
  return entry;
}

// A deleted host leaves only its incarnation's number behind, and an etcd that has lost data
// neither.
Status look_for_source(Store& store, MigrationEntry& entry) {
  const Account& account = entry.account;
  if (!entry.open || (!entry.ending && account.at_risk.empty() && !account.awaits_source))
    return ok();
  const std::string& source = entry.record.status().source();
  ASSIGN_OR_RETURN(const Snapshot host, store.read({KeyRange::only(keys::incarnation(source)),
                                                    KeyRange::only(keys::host_record(source))}));
  entry.source_deleted =
      host.has(keys::incarnation(source)) && !host.has(keys::host_record(source));
  return ok();
}

Result<Snapshot> read_with_rounds(Store& store, const std::string& id) {
  return store.read({keys_of(id), KeyRange::under(keys::rounds(id))});
}

// Oldest first, and without those that are unknown or damaged.
Result<std::vector<MigrationEntry>> read_migrations(Store& store, Revision revision,
                                                    const std::vector<std::string>& ids) {
  constexpr size_t kAtOnce = 250;
  std::vector<MigrationEntry> entries;
  for (const auto some : batches_of(std::span(ids), kAtOnce)) {
    std::vector<KeyRange> ranges(some.size());
    std::ranges::transform(some, ranges.begin(), keys_of);
    ASSIGN_OR_RETURN(Snapshot snapshot, store.read_at(revision, ranges));
    ranges.clear();
    for (const std::string& id : some) {
      if (!snapshot.has(keys::final_status(id)))
        ranges.push_back(KeyRange::under(keys::rounds(id)));
    }
    ASSIGN_OR_RETURN(Snapshot rounds, store.read_at(revision, ranges));
    snapshot.entries.merge(rounds.entries);
    for (const std::string& id : some) {
      Result<MigrationEntry> entry = migration_in(snapshot, id);
      if (!entry.ok()) continue;
      RETURN_IF_ERROR(look_for_source(store, *entry));
      entries.push_back(*std::move(entry));
    }
  }
  std::ranges::stable_sort(entries, {}, [](const MigrationEntry& entry) {
    return entry.record.status().started_unix_ms();
  });
  return entries;
}

std::string id_in(const std::string& key) { return key.substr(key.rfind('/') + 1); }

// Every migration has a claim for as long as it has a record, and a claim says when it started.
std::set<std::string> newest_claimed(const Snapshot& index, const KeyRange& claims, size_t limit) {
  std::set<std::pair<int64_t, std::string>, std::greater<>> by_age;
  for (const auto& [key, claim] : index.within(claims)) {
    if (int64_t started = 0; !is_round(id_in(key)) && absl::SimpleAtoi(claim.value, &started))
      by_age.emplace(started, id_in(key));
  }
  std::set<std::string> ids;
  for (const auto& [started, id] : by_age) {
    if (limit == 0 || ids.size() < limit) ids.insert(id);
  }
  return ids;
}

}  // namespace

bool MigrationEntry::is_over_without_source() const {
  return source_deleted && account.state && is_final(*account.state) &&
         (account.keeper != record.status().destination() || account.at_risk.empty());
}

api::Migration MigrationEntry::end_without_source() const {
  api::Migration status = ending.value_or(record.status());
  if (!ending) {
    account.apply_to(status);
    return status;
  }
  GroupEvidence all(status);
  for (auto& [vm, evidence] : all) {
    if (!std::exchange(evidence.quarantined, false)) continue;
    evidence.resolved = std::ranges::count(account.confirmed, vm) == 0 ||
                        std::ranges::count(account.at_risk, vm) > 0;
  }
  all.write_to(status);
  return status;
}

Status Registry::keep_reported_end(const api::Migration& status) {
  if (status.state() != api::Migration::ABORTED && status.state() != api::Migration::REFUSED)
    return ok();
  const std::string& id = status.id();
  const Result<MigrationEntry> entry = migration(id);
  if (!entry.ok()) return absl::IsNotFound(entry.status()) ? ok() : entry.status();
  const Account& account = entry->account;
  const bool known = account.state && !is_refusal_of(account, status);
  if (!entry->open || entry->ending || known || !account.at_risk.empty()) return ok();
  api::Migration lasting = status;
  lasting.clear_guests();
  return try_write(
             *store_,
             {.conditions = {Condition::absent(KeyRange::only(keys::ending(id))),
                             Condition::equals(keys::open(status.source(), id), keys::kSource)},
              .writes = {{keys::ending(id), lasting.SerializeAsString()}}})
      .status();
}

Result<MigrationEntry> Registry::migration(const std::string& id) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, read_with_rounds(*store_, id));
  ASSIGN_OR_RETURN(MigrationEntry entry, migration_in(snapshot, id));
  RETURN_IF_ERROR(look_for_source(*store_, entry));
  return entry;
}

Result<std::vector<std::string>> Registry::migration_ids(const std::string& prefix) {
  ASSIGN_OR_RETURN(const Snapshot found,
                   store_->glance({KeyRange::under(keys::migrations() + prefix)}));
  std::vector<std::string> ids = names_under(found, keys::migrations());
  std::erase_if(ids, is_round);
  return ids;
}

Result<std::vector<MigrationEntry>> Registry::migrations(const MigrationFilter& filter) {
  const bool any = filter.host.empty();
  const KeyRange claims = KeyRange::under(any ? keys::claims() : keys::claim(filter.host));
  const KeyRange open = KeyRange::under(any ? keys::open() : keys::open(filter.host));
  ASSIGN_OR_RETURN(const Snapshot index, store_->glance({claims, open}));
  std::set<std::string> ids = newest_claimed(index, claims, filter.limit);
  if (filter.all_open) {
    for (const auto& [key, role] : index.within(open)) ids.insert(id_in(key));
    std::erase_if(ids, is_round);
  }
  return read_migrations(*store_, index.revision, {ids.begin(), ids.end()});
}

Result<std::vector<std::string>> Registry::open_ids_of(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot index, store_->read({KeyRange::under(keys::open(host))}));
  return names_under(index, keys::open(host));
}

Result<std::vector<MigrationEntry>> Registry::open_migrations_of(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot index, store_->read({KeyRange::under(keys::open(host))}));
  return read_migrations(*store_, index.revision, names_under(index, keys::open(host)));
}

}  // namespace caravan
