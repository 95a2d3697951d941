// A migration's life in the registry: opened, decided once, and closed.

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/ids.h"
#include "base/per_guest.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// Writes the outcome if there is none, and reads the one that stands.
Transaction proposal_of(const std::string& id, const char* outcome) {
  const KeyRange key = KeyRange::only(keys::outcome(id));
  return {.conditions = {Condition::absent(key)},
          .writes = {{key.begin, outcome}},
          .reads = {{key}, {KeyRange::only(keys::group(id))}}};
}

Transaction abort_of(const std::string& id) { return proposal_of(id, keys::kAbort); }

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

// A delayed copy of it must not erase the leave of the next attempt. Nobody can commit until that
// has called the other host the destination again.
Transaction retraction_by(const Incarnation& self, const api::Migration& status, uint32_t attempt) {
  const std::string& id = status.id();
  const KeyRange key = KeyRange::only(keys::retracted(id, attempt));
  Transaction retraction = abort_of(id);
  retraction.conditions.push_back(is_current(self));
  retraction.conditions.push_back(Condition::equals(keys::open(self.host, id), keys::kSource));
  retraction.conditions.push_back(Condition::absent(key));
  retraction.writes = {{key.begin, ""},
                       Write::erase(keys::leave(id)),
                       {keys::open(status.destination(), id), keys::kRetracted}};
  retraction.reads.push_back({key});
  return retraction;
}

Result<Registry::AfterProposal> propose(Store& store, const Incarnation& self,
                                        const std::string& id, const Transaction& proposal,
                                        uint32_t attempt = 0) {
  ASSIGN_OR_RETURN(const auto after, store.transact(proposal));
  if (!after.has(keys::group(id))) return forgotten(self.host, id);
  return Registry::AfterProposal{outcome_in(after, id), after.has(keys::retracted(id, attempt))};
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

void add_provisos(Transaction& opening, const Provisos& provisos) {
  for (const auto& [name, wanted] : provisos) {
    const KeyRange key = KeyRange::only(keys::proviso(name));
    opening.conditions.push_back(wanted.empty() ? Condition::absent(key)
                                                : Condition::equals(key.begin, wanted));
  }
}

Status called_off_in_time() {
  return error(Code::kFailedPrecondition, "it was called off before it had started");
}

Status failed_proviso() {
  return error(Code::kFailedPrecondition,
               "since the rules were checked, they have changed or the command has lost its turn; "
               "run it again");
}

// A drain with nothing to move needs no record. It gets the outcome that closing it would write,
// and from then on nobody can call it off.
Status take_id(Store& store, const Incarnation& source, const std::string& id,
               const Provisos& provisos) {
  Transaction taking = abort_of(id);
  taking.conditions = {is_current(source), Condition::absent(KeyRange::under(keys::migration(id)))};
  add_provisos(taking, provisos);
  taking.reads.push_back({KeyRange::only(keys::incarnation(source.host))});
  taking.reads.push_back({KeyRange::only(keys::forestalled(id))});
  ASSIGN_OR_RETURN(const auto after, store.transact(taking));
  RETURN_IF_ERROR(check_current(source, after));
  if (after.has(keys::forestalled(id))) return called_off_in_time();
  return outcome_in(after, id) ? ok() : failed_proviso();
}

}  // namespace

Status Registry::open_migration(const Incarnation& source, const records::Migration& record,
                                const Provisos& provisos) {
  const std::string& id = record.status().id();
  const std::string& destination = record.status().destination();
  const std::vector<records::Vm> vms(record.vms().begin(), record.vms().end());
  RETURN_IF_ERROR(check_name("migration", id));
  if (has_nothing_to_move(record)) return take_id(*store_, source, id, provisos);
  RETURN_IF_ERROR(check_name("host", destination));
  RETURN_IF_ERROR(check_group(source.host, vms, kMaxMigrating));
  if (record.status().source() != source.host || destination == source.host) {
    return invalid("a migration must go from host '{}' to another", source.host);
  }

  const std::string value = record.SerializeAsString();
  Transaction opening{
      .conditions = {is_current(source), Condition::absent(KeyRange::under(keys::migration(id)))},
      .writes = {{keys::migration_record(id), value},
                 {keys::group(id), group_digest(record)},
                 {keys::open(source.host, id), keys::kSource},
                 {keys::open(destination, id), keys::kDestination},
                 claim_on(record.status(), source.host),
                 claim_on(record.status(), destination)},
      .reads = {{KeyRange::only(keys::incarnation(source.host))},
                {KeyRange::only(keys::migration_record(id))},
                {KeyRange::only(keys::forestalled(id))}}};
  const std::string& whole = record.status().round_of();
  if (!whole.empty()) {
    opening.conditions.push_back(Condition::absent(KeyRange::only(keys::outcome(whole))));
    opening.reads.push_back({KeyRange::only(keys::outcome(whole))});
  }
  add_provisos(opening, provisos);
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
  if (after.has(keys::forestalled(id))) return called_off_in_time();
  if (outcome_in(after, whole))
    return error(Code::kFailedPrecondition, "{} has aborted", destination);
  if (!provisos.empty() && !after.has(keys::migration_record(id))) return failed_proviso();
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

Result<Registry::AfterProposal> Registry::commit(const Incarnation& self,
                                                 const records::Migration& move, uint32_t attempt) {
  const std::string& id = move.status().id();
  const bool by_source = self.host == move.status().source();
  const Transaction commit =
      commit_by(self, by_source ? keys::kSource : keys::kDestination, id, attempt);
  ASSIGN_OR_RETURN(const AfterProposal verdict, propose(*store_, self, id, commit, attempt));
  // Every read of a VM reads the records of the moves that await their transfer. A source needs no
  // other host for its commit, so it could leave any number of those.
  if (by_source && verdict.outcome == Outcome::kCommit) RETURN_IF_ERROR(transfer(*store_, move));
  return verdict;
}

Result<Registry::AfterProposal> Registry::retract(const Incarnation& self,
                                                  const records::Migration& move,
                                                  uint32_t attempt) {
  return propose(*store_, self, move.status().id(), retraction_by(self, move.status(), attempt),
                 attempt);
}

Result<Registry::AfterProposal> Registry::abort(const Incarnation& self, const std::string& id) {
  return propose(*store_, self, id, abort_of(id));
}

Result<Outcome> Registry::decide(const Incarnation& self, const std::string& id, Outcome proposal) {
  RETURN_IF_ERROR(check_name("migration", id));
  if (proposal == Outcome::kCommit) {
    ASSIGN_OR_RETURN(const auto after,
                     store_->transact(commit_by(self, keys::kDestination, id, 0)));
    if (const std::optional<Outcome> outcome = outcome_in(after, id)) return *outcome;
  }
  ASSIGN_OR_RETURN(const auto after, store_->transact(abort_of(id)));
  return outcome_in(after, id).value_or(Outcome::kAbort);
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

}  // namespace caravan
