// What follows a commit: the destination takes its guests over, or the source takes them back.
//
// The list of arrivals is written once. The destination runs a guest beyond its loan only if the
// guest is on it, and the source may reclaim only those that are not, so never both.
//
// The destination may die with the list on its way. So a source that has not had its word over the
// link frees a listed guest only once the destination has answered for the list.

#include <algorithm>

#include "registry/access.h"
#include "registry/keys.h"
#include "registry/ownership.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// The destination's say on a list that the source wrote. Returns the answer that stands.
Result<records::Arrivals> answer_for_ceded(Store& store, const Incarnation& self,
                                           const std::string& key, const records::Arrivals& ceded,
                                           std::span<const std::string> alive) {
  records::Arrivals answered = ceded;
  answered.set_ceded(false);
  for (const std::string& vm : ceded.vms()) {
    if (std::ranges::count(alive, vm) == 0) answered.add_missing(vm);
  }
  ASSIGN_OR_RETURN(
      const auto after,
      store.transact(
          {.conditions = {is_current(self), Condition::equals(key, ceded.SerializeAsString())},
           .writes = {{key, answered.SerializeAsString()}},
           .reads = {{KeyRange::only(key)}}}));
  return decode<records::Arrivals>(after, key);
}

// Proposes a list, and returns the one that stands. The VMs' own keys are up to date afterwards.
Result<Arrivals> settle_arrivals(Store& store, const Incarnation& self,
                                 const records::Migration& move,
                                 std::span<const std::string> names) {
  const std::string& id = move.status().id();
  const std::string& destination = move.status().destination();
  RETURN_IF_ERROR(transfer(store, move));
  records::Arrivals proposal;
  proposal.mutable_vms()->Add(names.begin(), names.end());
  proposal.set_ceded(self.host != destination && !names.empty());
  const KeyRange key = KeyRange::only(keys::arrivals(id));
  ASSIGN_OR_RETURN(const auto after,
                   store.transact({.conditions = {is_current(self), Condition::absent(key)},
                                   .writes = {{key.begin, proposal.SerializeAsString()}},
                                   .reads = {{key},
                                             {KeyRange::only(keys::incarnation(self.host))},
                                             {KeyRange::under(keys::vm_on(destination))}}}));
  RETURN_IF_ERROR(check_current(self, after));
  ASSIGN_OR_RETURN(auto standing, decode<records::Arrivals>(after, key.begin));
  if (standing.ceded() && self.host == destination) {
    ASSIGN_OR_RETURN(standing, answer_for_ceded(store, self, key.begin, standing, names));
  }

  // The word of a deletion before the commit went to the source, so the destination learns of it
  // here.
  Arrivals arrivals{.listed = {standing.vms().begin(), standing.vms().end()},
                    .missing = {standing.missing().begin(), standing.missing().end()}};
  for (const records::Vm& vm : move.vms()) {
    if (std::ranges::count(arrivals.listed, vm.name()) > 0 &&
        !after.has(keys::vm_on(destination, vm.name()), after_move(vm, move).SerializeAsString()))
      arrivals.deleted.push_back(vm.name());
  }
  return arrivals;
}

}  // namespace

Result<Arrivals> Registry::confirm_arrivals(const Incarnation& self, const records::Migration& move,
                                            std::span<const std::string> alive) {
  return settle_arrivals(*store_, self, move, alive);
}

Status Registry::answer_for_arrivals(const Incarnation& self, const records::Migration& move,
                                     std::span<const std::string> present) {
  const std::string key = keys::arrivals(move.status().id());
  ASSIGN_OR_RETURN(const Snapshot before,
                   store_->read({KeyRange::only(key), KeyRange::under(keys::vm_on(self.host))}));
  ASSIGN_OR_RETURN(auto arrivals, decode<records::Arrivals>(before, key));
  if (arrivals.answered()) return ok();
  arrivals.set_answered(true);
  for (const records::Vm& vm : move.vms()) {
    // One that has been deleted, or has moved on, is not lost.
    if (std::ranges::count(arrivals.vms(), vm.name()) > 0 &&
        std::ranges::count(present, vm.name()) == 0 &&
        before.has(keys::vm_on(self.host, vm.name()), after_move(vm, move).SerializeAsString()))
      arrivals.add_lost(vm.name());
  }
  return store_
      ->transact({.conditions = {is_current(self), Condition::equals(key, before.find(key)->value)},
                  .writes = {{key, arrivals.SerializeAsString()}}})
      .status();
}

Result<std::vector<records::Vm>> Registry::reclaim(const Incarnation& self, const std::string& id,
                                                   std::span<const std::string> kept) {
  ASSIGN_OR_RETURN(const MigrationEntry entry, migration(id));
  const records::Migration& move = entry.record;
  // A guest of which the source has no copy can live only on the destination.
  std::vector<std::string> ceded;
  for (const records::Vm& vm : move.vms()) {
    if (std::ranges::count(kept, vm.name()) == 0) ceded.push_back(vm.name());
  }
  ASSIGN_OR_RETURN(const Arrivals arrivals, settle_arrivals(*store_, self, move, ceded));

  std::vector<records::Vm> wanted;
  std::vector<Transaction> parts;
  for (const records::Vm& before : move.vms()) {
    if (std::ranges::count(kept, before.name()) == 0 ||
        std::ranges::count(arrivals.listed, before.name()) > 0)
      continue;
    const records::Vm there = after_move(before, move);
    records::Vm& back = wanted.emplace_back(before);
    back.set_epoch(there.epoch() + 1);
    parts.push_back(plan_replacement(there, back));
  }
  Transaction all{.conditions = {is_current(self)}};
  all.add_parts(std::move(parts));
  RETURN_IF_ERROR(store_->transact(all).status());

  // One that an operator has deleted meanwhile stays deleted.
  ASSIGN_OR_RETURN(const std::vector<records::Vm> owned, vms_on(self.host));
  std::erase_if(wanted, [&](const records::Vm& vm) {
    return std::ranges::none_of(owned,
                                [&](const records::Vm& mine) { return same_place(mine, vm); });
  });
  return wanted;
}

}  // namespace caravan
