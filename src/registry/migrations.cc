// A migration's life in the registry: opened, decided once, and closed.

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "base/ids.h"
#include "registry/access.h"
#include "registry/keys.h"
#include "registry/ownership.h"
#include "registry/registry.h"
#include "registry/signatures.h"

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
  if (!closed && !snapshot.has(keys::migration_record(id))) {
    return error(Code::kNotFound, "no migration has the id '{}'; see `caravan migration list`", id);
  }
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
  }
  // Only the agent that drove it to its end has timed it.
  api::Migration& status = *entry.record.mutable_status();
  if (status.seconds() == 0 && !status.vms().empty() && has_figures(status)) disown_figures(status);
  return entry;
}

// A deleted host leaves only its incarnation's number behind, and an etcd that has lost data
// neither. No other host can write these keys.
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

// Writes the outcome if there is none, and reads the one that stands.
Transaction proposal_of(const std::string& id, const char* outcome) {
  const KeyRange key = KeyRange::only(keys::outcome(id));
  return {.conditions = {Condition::absent(key)},
          .writes = {{key.begin, outcome}},
          .reads = {{key}, {KeyRange::only(keys::group(id))}}};
}

Transaction abort_of(const std::string& id, const std::string& signature = "") {
  Transaction abort = proposal_of(id, keys::kAbort);
  if (!signature.empty()) abort.writes.push_back({keys::aborted(id), signature});
  return abort;
}

// Only the latest agent of the host that is at that `end` of an open migration can make it.
Transaction commit_by(const Incarnation& self, const char* end, const std::string& id,
                      uint32_t attempt) {
  Transaction commit = proposal_of(id, keys::kCommit);
  commit.conditions.push_back(is_current(self));
  commit.conditions.push_back(Condition::equals(keys::open(self.host, id), end));
  const KeyRange retraction = KeyRange::only(keys::retracted(id, attempt));
  commit.conditions.push_back(Condition::absent(retraction));
  commit.reads.push_back({retraction});
  commit.writes.push_back({keys::moving(id), ""});
  commit.urgent = true;
  return commit;
}

// A delayed copy of it must not erase the leave of the next attempt. An agent of an earlier version
// looks for no retraction, but cannot commit unless etcd calls its host the destination.
Transaction retraction_by(const Incarnation& self, const api::Migration& status, uint32_t attempt,
                          const std::string& signature) {
  const std::string& id = status.id();
  const KeyRange key = KeyRange::only(keys::retracted(id, attempt));
  Transaction retraction = abort_of(id);
  retraction.conditions.push_back(is_current(self));
  retraction.conditions.push_back(Condition::equals(keys::open(self.host, id), keys::kSource));
  retraction.conditions.push_back(Condition::absent(key));
  retraction.writes = {{key.begin, signature},
                       Write::erase(keys::leave(id)),
                       {keys::open(status.destination(), id), keys::kRetracted}};
  retraction.reads.push_back({key});
  return retraction;
}

Status forgotten(const Incarnation& self, const std::string& id) {
  return error(Code::kDataLoss, "etcd has forgotten migration {}; restart the agent on {}", id,
               self.host);
}

// The reply has an outcome.
Result<Store::Reply> propose(Store& store, const Incarnation& self, const std::string& id,
                             Outcome proposal, const std::string& signature = "",
                             uint32_t attempt = 0) {
  RETURN_IF_ERROR(check_name("migration", id));
  if (proposal == Outcome::kCommit) {
    ASSIGN_OR_RETURN(const auto after,
                     store.transact(commit_by(self, keys::kDestination, id, attempt)));
    if (outcome_in(after, id)) return after;
  }
  // Written even with no record, since the write that opens the migration may still be in flight.
  ASSIGN_OR_RETURN(const auto after, store.transact(abort_of(id, signature)));
  if (outcome_in(after, id)) return after;
  return error(Code::kDataLoss, "etcd did not keep the outcome of migration {}", id);
}

Status write_for(Store& store, const std::string& id, Transaction write) {
  write.reads = {{KeyRange::only(keys::group(id))}};
  ASSIGN_OR_RETURN(const auto after, store.transact(write));
  if (after.has(keys::group(id))) return ok();
  return error(Code::kNotFound, "etcd has forgotten migration {}", id);
}

Write claim_on(const api::Migration& status, const std::string& host) {
  return {keys::claim(host, status.id()), std::to_string(status.started_unix_ms())};
}

// Leaves each VM's own key equal to its entry in `vms`, which is what a transfer will look for.
// Gives what must hold for none of them to have been deleted since.
Result<Condition> confirm_owner(Store& store, const std::string& host,
                                std::span<const records::Vm> vms) {
  ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read_host(store, host));
  for (const records::Vm& vm : vms) {
    const auto known = ownership.vms().find(vm.name());
    if (known == ownership.vms().end() ||
        known->second.SerializeAsString() != vm.SerializeAsString()) {
      return error(Code::kFailedPrecondition,
                   "by etcd's records, host '{}' does not own VM '{}' ({}); see `caravan vm show`",
                   host, vm.name(), vm.ShortDebugString());
    }
  }
  RETURN_IF_ERROR(ownership.settle(store, vms));
  return Condition::not_written_since(KeyRange::only(keys::removals(host)), ownership.revision());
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
  // Any host may have written it.
  status.set_id(record.status().id());
  status.set_source(record.status().source());
  status.set_destination(record.status().destination());
  for (const std::string& vm : std::exchange(*status.mutable_quarantined_vms(), {})) {
    const auto among = [&](const auto& names) { return std::ranges::count(names, vm) > 0; };
    if (!among(account.confirmed) || among(account.at_risk)) status.add_resolved_vms(vm);
  }
  return status;
}

Status Registry::open_migration(const Incarnation& source, const records::Migration& record,
                                const Provisos& provisos) {
  const std::string& id = record.status().id();
  const std::string& destination = record.status().destination();
  const std::vector<records::Vm> vms(record.vms().begin(), record.vms().end());
  RETURN_IF_ERROR(check_name("migration", id));
  RETURN_IF_ERROR(check_name("host", destination));
  RETURN_IF_ERROR(check_group(source.host, vms));
  if (record.status().source() != source.host || destination == source.host) {
    return invalid("a migration must go from host '{}' to another", source.host);
  }

  const std::string value = record.SerializeAsString();
  Transaction opening{.conditions = {is_current(source), Condition::absent(keys_of(id))},
                      .writes = {{keys::migration_record(id), value},
                                 {keys::group(id), group_digest(record)},
                                 {keys::open(source.host, id), keys::kSource},
                                 {keys::open(destination, id), keys::kDestination},
                                 claim_on(record.status(), source.host),
                                 claim_on(record.status(), destination)},
                      .reads = {{KeyRange::only(keys::incarnation(source.host))},
                                {KeyRange::only(keys::migration_record(id))}}};
  const std::string& whole = record.status().round_of();
  if (!whole.empty()) {
    opening.conditions.push_back(Condition::absent(KeyRange::only(keys::outcome(whole))));
    opening.reads.push_back({KeyRange::only(keys::outcome(whole))});
  }
  for (const auto& [name, wanted] : provisos) {
    const KeyRange key = KeyRange::only(keys::proviso(name));
    opening.conditions.push_back(wanted.empty() ? Condition::absent(key)
                                                : Condition::equals(key.begin, wanted));
  }
  Store::Reply after;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Condition undeleted, confirm_owner(*store_, source.host, vms));
    Transaction attempt = opening;
    attempt.conditions.push_back(undeleted);
    ASSIGN_OR_RETURN(after, store_->transact(attempt));
    if (after.has(keys::migration_record(id))) return true;
    return try_write(*store_, {.conditions = {undeleted}, .ordered = true});
  }));
  RETURN_IF_ERROR(check_current(source, after));
  if (after.has(keys::migration_record(id), value)) return ok();
  if (outcome_in(after, whole))
    return error(Code::kFailedPrecondition, "{} has aborted", destination);
  if (!provisos.empty() && !after.has(keys::migration_record(id))) {
    return error(
        Code::kFailedPrecondition,
        "since the rules were checked, they have changed or the command has lost its turn; "
        "run it again");
  }
  return error(Code::kAlreadyExists, "the migration id '{}' has been used before", id);
}

Status Registry::probe(const Incarnation& self, const std::string& id) {
  return write_for(*store_, id, {.writes = {{keys::probed(self.host), ""}}});
}

Status Registry::record_leave(const Incarnation& self, const records::Migration& move,
                              uint32_t attempt) {
  const std::string& id = move.status().id();
  return write_for(*store_, id,
                   {.conditions = {Condition::equals(keys::open(self.host, id), keys::kSource),
                                   Condition::absent(KeyRange::only(keys::retracted(id, attempt)))},
                    .writes = {{keys::leave(id), ""},
                               {keys::open(move.status().destination(), id), keys::kDestination}}});
}

Result<Outcome> Registry::decide(const Incarnation& self, const std::string& id, Outcome proposal) {
  ASSIGN_OR_RETURN(const auto after, propose(*store_, self, id, proposal));
  return *outcome_in(after, id);
}

Result<Outcome> Registry::settle_doubt(const Incarnation& self, const std::string& id,
                                       Outcome proposal, const std::string& signature,
                                       uint32_t attempt) {
  ASSIGN_OR_RETURN(const auto after, propose(*store_, self, id, proposal, signature, attempt));
  if (after.has(keys::group(id))) return *outcome_in(after, id);
  return forgotten(self, id);
}

Result<std::optional<Outcome>> Registry::settle_attempt(const Incarnation& self,
                                                        const records::Migration& move,
                                                        Outcome proposal,
                                                        const std::string& signature,
                                                        uint32_t attempt) {
  const std::string& id = move.status().id();
  RETURN_IF_ERROR(check_name("migration", id));
  ASSIGN_OR_RETURN(const auto after,
                   store_->transact(proposal == Outcome::kCommit
                                        ? commit_by(self, keys::kDestination, id, attempt)
                                        : retraction_by(self, move.status(), attempt, signature)));
  if (!after.has(keys::group(id))) return forgotten(self, id);
  if (const std::optional<Outcome> outcome = outcome_in(after, id)) return outcome;
  const Snapshot::Entry* const retraction = after.find(keys::retracted(id, attempt));
  if (retraction != nullptr &&
      Signatures(security_).is_retraction(retraction->value, move, attempt))
    return std::nullopt;
  // So a forged retraction does no more than a forged `abort`.
  ASSIGN_OR_RETURN(const Outcome outcome, settle_doubt(self, id, Outcome::kAbort));
  return outcome;
}

Result<bool> Registry::is_abort_signed(const records::Migration& move, uint32_t attempt) {
  if (!security_) return true;
  const std::string key = keys::aborted(move.status().id());
  const std::string retraction = keys::retracted(move.status().id(), attempt);
  ASSIGN_OR_RETURN(const Snapshot snapshot,
                   store_->read({KeyRange::only(key), KeyRange::only(retraction)}));
  Signatures signatures(security_);
  return signatures.is_abort(snapshot.value_of(key), move) ||
         signatures.is_retraction(snapshot.value_of(retraction), move, attempt);
}

Result<Outcome> Registry::concede(const Incarnation& self, const std::string& id,
                                  uint32_t attempt) {
  ASSIGN_OR_RETURN(const auto after, store_->transact(commit_by(self, keys::kSource, id, attempt)));
  if (!after.has(keys::group(id))) return forgotten(self, id);
  if (const std::optional<Outcome> outcome = outcome_in(after, id)) return *outcome;
  if (after.has(keys::retracted(id, attempt))) return settle_doubt(self, id, Outcome::kAbort);
  return error(Code::kAborted, "this agent is no longer the source of migration {}", id);
}

Status Registry::transfer_ownership(const records::Migration& record) {
  return transfer(*store_, record);
}

Status Registry::record_ending(const Incarnation& source, const api::Migration& status) {
  const std::string& id = status.id();
  return try_write(*store_,
                   {.conditions = {is_current(source),
                                   Condition::equals(keys::open(source.host, id), keys::kSource)},
                    .writes = {{keys::ending(id), status.SerializeAsString()}}})
      .status();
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

// A write that comes late must not put a VM back on the list, since that has been called lost.
Status Registry::record_kept(const Incarnation& destination, const std::string& id,
                             const std::vector<std::string>& vms) {
  const KeyRange key = KeyRange::only(keys::kept(id));
  const KeyRange open = KeyRange::only(keys::open(destination.host, id));
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot now, store_->read({key, open}));
    const std::string end(now.value_of(open.begin));
    if (end != keys::kDestination && end != keys::kRetracted) return true;
    return try_write(*store_, {.conditions = {Condition::not_written_since(key, now.revision),
                                              Condition::equals(open.begin, end)},
                               .writes = {{key.begin, absl::StrJoin(vms, "\n")}}});
  });
}

Status Registry::close_migration(const api::Migration& status, bool overwrite) {
  const std::string& id = status.id();
  RETURN_IF_ERROR(check_name("migration", id));
  Transaction decision = abort_of(id);
  decision.reads = {{KeyRange::only(keys::migration_record(id))},
                    {KeyRange::only(keys::moving(id))}};
  ASSIGN_OR_RETURN(const auto decided, store_->transact(decision));

  api::Migration lasting = status;
  lasting.clear_guests();
  Transaction closing{.writes = {{keys::final_status(id), lasting.SerializeAsString()}}};
  if (!overwrite) closing.conditions = {Condition::absent(KeyRange::only(keys::final_status(id)))};
  if (decided.has(keys::migration_record(id))) {
    ASSIGN_OR_RETURN(const auto record,
                     decode<records::Migration>(decided, keys::migration_record(id)));
    if (decided.has(keys::moving(id))) RETURN_IF_ERROR(transfer(*store_, record));
    closing.writes.push_back(Write::erase(keys::open(record.status().source(), id)));
    closing.writes.push_back(Write::erase(keys::open(record.status().destination(), id)));
  } else {
    closing.writes.push_back(claim_on(status, status.source()));
  }
  return store_->transact(closing).status();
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
