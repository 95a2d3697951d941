// What follows a commit: the list of arrivals, each host's word, and the way back for what the list
// leaves out. migration/protocol/commit.h says who writes what, and when.

#include <set>

#include "base/batches.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"
#include "registry/registry.h"

namespace caravan {
namespace {

records::Vm after_return(records::Vm vm) {
  vm.set_epoch(vm.epoch() + 2);
  return vm;
}

bool stands(const Snapshot& snapshot, const records::Vm& vm) {
  return snapshot.has(keys::vm_on(vm.host(), vm.name()), vm.SerializeAsString());
}

// As it is after a revival, which may be waiting for etcd's answer or have missed it.
bool is_recorded_on(const std::string& host, const Snapshot& snapshot, const records::Vm& vm) {
  const Result<records::Vm> there = decode<records::Vm>(snapshot, keys::vm_on(host, vm.name()));
  return there.ok() && there->uid() == vm.uid();
}

Result<Decision> decision_after(Store& store, const Incarnation& self, Transaction write,
                                const records::Migration& move) {
  const std::string& id = move.status().id();
  write.ordered = true;
  write.reads = {{KeyRange::only(keys::outcome(id))},
                 {KeyRange::only(keys::arrivals(id))},
                 {KeyRange::only(keys::withdrawn(id))},
                 {KeyRange::under(keys::word(id))},
                 {KeyRange::only(keys::group(id))},
                 {KeyRange::only(keys::incarnation(self.host))},
                 {KeyRange::under(keys::vm_on(move.status().source()))},
                 {KeyRange::under(keys::vm_on(move.status().destination()))}};
  ASSIGN_OR_RETURN(const auto after, store.transact(write));
  if (!after.has(keys::group(id)))
    return error(Code::kDataLoss, "etcd has forgotten migration {}", id);
  RETURN_IF_ERROR(check_current(self, after));
  ASSIGN_OR_RETURN(Decision decision, decision_in(after, id));
  for (const records::Vm& vm : move.vms()) {
    if ((decision.arrivals || decision.withdrawn) && !stands(after, after_move(vm, move)) &&
        !stands(after, after_return(vm)) && !is_recorded_on(self.host, after, vm))
      decision.gone.push_back(vm.name());
  }
  return decision;
}

std::string list_of(std::span<const std::string> arrivals, bool by_source) {
  records::Arrivals list;
  list.mutable_vms()->Add(arrivals.begin(), arrivals.end());
  list.set_by_source(by_source);
  return list.SerializeAsString();
}

Status write_each(Store& store, const Incarnation& self, std::span<const Transaction> parts) {
  for (const auto some : batches_of(parts, kMaxGroup)) {
    Transaction batch{.conditions = {is_current(self)}};
    batch.add_parts({some.begin(), some.end()});
    RETURN_IF_ERROR(store.transact(batch).status());
  }
  return ok();
}

}  // namespace

std::optional<Outcome> outcome_in(const Snapshot& snapshot, const std::string& id) {
  if (!snapshot.has(keys::outcome(id))) return std::nullopt;
  return snapshot.has(keys::outcome(id), keys::kCommit) ? Outcome::kCommit : Outcome::kAbort;
}

Result<Decision> decision_in(const Snapshot& snapshot, const std::string& id) {
  Decision decision{.leave = is_round(id) || snapshot.has(keys::leave(id)),
                    .outcome = outcome_in(snapshot, id),
                    .withdrawn = snapshot.has(keys::withdrawn(id)),
                    .reclaimed = names_under(snapshot, keys::reclaimed(id))};
  if (snapshot.has(keys::arrivals(id))) {
    ASSIGN_OR_RETURN(decision.arrivals, decode<records::Arrivals>(snapshot, keys::arrivals(id)));
  }
  for (const std::string& host : names_under(snapshot, keys::word(id))) {
    ASSIGN_OR_RETURN(decision.words[host], decode<records::Word>(snapshot, keys::word(id, host)));
  }
  return decision;
}

Result<Decision> Registry::list_arrivals(const Incarnation& self, const records::Migration& move,
                                         std::span<const std::string> arrivals,
                                         bool after_withdrawal) {
  RETURN_IF_ERROR(transfer(*store_, move));
  const std::string& id = move.status().id();
  const std::string key = keys::arrivals(id);
  Transaction listing{.conditions = {is_current(self), Condition::absent(KeyRange::only(key))},
                      .writes = {{key, list_of(arrivals, self.host == move.status().source())}}};
  // A write that was sent before a withdrawal must not land after it. Its sender may have seen the
  // first list since, and acted on that.
  if (!after_withdrawal)
    listing.conditions.push_back(Condition::absent(KeyRange::only(keys::withdrawn(id))));
  return decision_after(*store_, self, listing, move);
}

Result<Decision> Registry::withdraw_arrivals(const Incarnation& self,
                                             const records::Migration& move,
                                             std::span<const std::string> arrivals) {
  const std::string& id = move.status().id();
  const std::string key = keys::arrivals(id);
  return decision_after(
      *store_, self,
      {.conditions = {is_current(self), Condition::equals(keys::outcome(id), keys::kCommit),
                      Condition::absent(KeyRange::only(keys::withdrawn(id)))},
       .writes = {{keys::withdrawn(id), ""}},
       .parts = {{.conditions = {Condition::equals(key, list_of(arrivals, /*by_source=*/false))},
                  .writes = {Write::erase(key)}}}},
      move);
}

Result<Decision> Registry::seal_arrivals(const Incarnation& self, const records::Migration& move) {
  const std::string& id = move.status().id();
  return decision_after(
      *store_, self,
      {.conditions = {is_current(self), Condition::equals(keys::outcome(id), keys::kCommit),
                      Condition::absent(KeyRange::only(keys::withdrawn(id)))},
       .writes = {{keys::withdrawn(id), ""}}},
      move);
}

Result<Decision> Registry::decision(const Incarnation& self, const records::Migration& move) {
  return decision_after(*store_, self, {}, move);
}

Result<std::vector<records::Vm>> Registry::take_back(const Incarnation& self,
                                                     const records::Migration& move,
                                                     std::span<const std::string> names,
                                                     std::span<const std::string> reclaimed) {
  const std::set<std::string_view> wanted(names.begin(), names.end());
  const std::set<std::string_view> to_mark(reclaimed.begin(), reclaimed.end());
  std::vector<records::Vm> returned;
  std::vector<Transaction> parts;
  for (const records::Vm& vm : move.vms()) {
    if (!wanted.contains(vm.name())) continue;
    parts.push_back(
        plan_replacement(after_move(vm, move), returned.emplace_back(after_return(vm))));
    if (to_mark.contains(vm.name()))
      parts.back().writes.push_back({keys::reclaimed(move.status().id(), vm.name()), ""});
  }
  RETURN_IF_ERROR(write_each(*store_, self, parts));

  ASSIGN_OR_RETURN(const Snapshot owned,
                   read_as(*store_, self,
                           {KeyRange::under(keys::vm_on(self.host)),
                            KeyRange::under(keys::reclaimed(move.status().id())),
                            KeyRange::only(keys::arrivals(move.status().id()))}));
  if (!owned.has(keys::arrivals(move.status().id())))
    return error(Code::kDataLoss, "etcd has forgotten migration {}", move.status().id());
  std::erase_if(returned, [&](const records::Vm& vm) { return !stands(owned, vm); });

  // The deletion of the destination returns a record too, but does not say why.
  std::vector<Transaction> marks;
  for (const records::Vm& vm : returned) {
    const std::string key = keys::reclaimed(move.status().id(), vm.name());
    if (to_mark.contains(vm.name()) && !owned.has(key)) marks.push_back({.writes = {{key, ""}}});
  }
  RETURN_IF_ERROR(write_each(*store_, self, marks));
  return returned;
}

Status Registry::give_word(const Incarnation& self, const std::string& id,
                           const records::Word& word) {
  const std::string key = keys::word(id, self.host);
  return store_
      ->transact(
          {.conditions = {is_current(self), Condition::equals(keys::outcome(id), keys::kCommit),
                          Condition::absent(KeyRange::only(key))},
           .writes = {{key, word.SerializeAsString()}}})
      .status();
}

}  // namespace caravan
