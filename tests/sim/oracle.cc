// The Oracle, as it watches guests and etcd.

#include "sim/oracle.h"

#include <algorithm>

#include "sim/world.h"

namespace caravan::sim {

Oracle::Oracle(World& world) : world_(world) {
  world.network.taps.push_back(this);
  world.etcd.on_change = [this](const Etcd::Caller& caller) { etcd_changed(caller); };
}

void Oracle::copy_launched(Copy& copy) {
  Life& life = lives_.at(copy.name());
  if (life.copies.empty()) life.begin(copy);
  life.copies.push_back(&copy);
  world_.custody.copy_launched(copy);
}

void Oracle::agent_died(const Machine& machine) {
  world_.custody.agent_died(machine);
  for (Move& move : moves_) {
    if (move.source == &machine) follow_fates(move, {});
  }
}

void Oracle::copy_ran(Copy& copy, bool executed) {
  Life& life = lives_.at(copy.name());
  note_write_faults(life, copy);
  if (copy.is(Standing::kCreating)) return;

  if (!executed && !copy.may_execute()) {
    if (life.last_compared.first == &copy && copy.is(Standing::kLent)) life.last_compared = {};
    return;
  }

  for (Holding& holding : life.holdings) holding.relaunched &= holding.copy != &copy;
  for (const Copy* const other : life.copies) {
    if (other == &copy || !other->may_execute()) continue;
    world_.chronicle.violation("P3: {} may execute on both {} and {}", copy.name(),
                               copy.machine().name(), other->machine().name());
  }
  const std::pair<const Copy*, Standing> now(&copy, copy.metadata().standing);
  if (std::exchange(life.last_compared, now) != now) check_takeover(life, copy);
  life.last_free_at = world_.scheduler.now();
  life.steps = copy.control().cpu.steps;
}

void Oracle::note_write_faults(Life& life, const Copy& copy) {
  for (const FaultLine* line : {&copy.control().workload_faults, &copy.control().client_faults}) {
    if (line->access == Access::kRead) continue;
    for (const PageNumber page : std::span(line->pages).first(line->count)) {
      life.write_faults[raw(page)] = world_.scheduler.now();
    }
  }
}

void Oracle::check_takeover(Life& life, const Copy& copy) {
  const std::string& host = copy.machine().name();
  const bool resident = copy.is(Standing::kResident);
  world_.chronicle.trace("{} runs on {}{} from step {}", copy.name(), host,
                         resident ? "" : ", on loan,", copy.control().cpu.steps);
  if (copy.control().cpu.steps < life.steps) world_.chronicle.reach("a guest was rolled back");
  compare_memory(life, copy);
  if (copy.is(Standing::kLent)) {
    world_.chronicle.reach("a guest ran ahead of its round");
    if (life.whole_on(*life.move->destination, world_.scheduler.now()))
      world_.chronicle.violation("P3: {} runs on {}, though it is lent", copy.name(), host);
    return;
  }
  if (!resident) {
    life.move->ran_on_loan.insert(&life);
    return;
  }

  check_owner(life);
  if (life.erased && !world_.etcd.restored() &&
      std::ranges::count(*world_.etcd.truth().tombstones_of(host), copy.metadata().id) == 0) {
    world_.chronicle.violation("{} was deleted, but lives on {}, which has no word of that",
                               copy.name(), host);
  }
  for (uint32_t page = 0; page < copy.region().pages(); ++page) {
    if (!copy.arena().absent(copy.frame(page))) continue;
    world_.chronicle.violation("P3: {} lives on {} without its page {}", copy.name(), host, page);
  }
  if (life.move == nullptr) return;

  if (const std::string change = life.move->find_change_of_structure(copy.machine());
      !change.empty()) {
    world_.chronicle.violation("P7: after {}, on {}, {}", life.move->id, host, change);
  }
}

void Oracle::compare_memory(const Life& life, const Copy& copy) {
  if (const std::string difference = life.find_difference(copy); !difference.empty()) {
    world_.chronicle.violation("P1, P2 or P4: in {} on {}, {}", copy.name(), copy.machine().name(),
                               difference);
  }
}

void Oracle::check_owner(const Life& life) {
  const Copy* const copy = life.copy_that_is(Standing::kResident);
  if (copy == nullptr || !life.promised || world_.etcd.restored()) return;
  const uint64_t epoch = raw(copy->metadata().epoch);
  if (!life.record || life.record->host() != copy->machine().name() ||
      life.record->epoch() > epoch || (life.record->epoch() < epoch && !life.epoch_may_lead)) {
    world_.chronicle.violation("P3: {} lives on {} in epoch {}, but etcd says: {}", copy->name(),
                               copy->machine().name(), raw(copy->metadata().epoch),
                               life.record ? life.record->ShortDebugString() : "nothing");
  }
}

void Oracle::etcd_changed(const Etcd::Caller& caller) {
  world_.reports.inspect_agents();
  const std::vector<records::Vm> records = world_.etcd.truth().vms().value();
  std::set<const Life*> moved;
  for (auto& [name, life] : lives_) {
    const auto found = std::ranges::find(records, name, &records::Vm::name);
    if (world_.etcd.restored()) {
      life.record = found == records.end() ? std::nullopt : std::optional(*found);
    } else if (found == records.end()) {
      if (life.record && life.promised)
        world_.chronicle.violation("nobody deleted {}, but etcd has lost it", name);
      life.erased |= life.record.has_value();
      life.record.reset();
    } else {
      if (life.erased) world_.chronicle.violation("{} was deleted, and is back in etcd", name);
      if (life.record && life.record->epoch() != found->epoch()) moved.insert(&life);
      life.record = *found;
    }
  }
  for (Move& move : moves_) follow_fates(move, caller);
  if (world_.etcd.restored()) return world_.restores.etcd_changed();
  for (const auto& [name, life] : lives_) {
    if (moved.contains(&life)) check_new_owner(life, moved);
    check_owner(life);
  }
  world_.reports.inspect_registry();
}

void Oracle::check_new_owner(const Life& life, const std::set<const Life*>& moved) {
  Chronicle& chronicle = world_.chronicle;
  const std::string& name = life.record->name();
  const std::string& owner = life.record->host();
  chronicle.trace("etcd gives {} to {}", name, owner);
  const Copy* resident = life.copy_that_is(Standing::kResident);
  if (resident == nullptr) resident = life.copy_that_is(Standing::kSaved);
  // In an open move the record may only catch up with its source, and never return to it.
  const auto catches_up = [&] {
    return life.epoch_may_lead && resident && owner == life.move->source->name() &&
           !life.move->committed.contains(name) &&
           life.record->epoch() <= raw(resident->metadata().epoch);
  };
  if (life.may_be_saved && (resident ? resident : life.copies.back())->machine().name() == owner &&
      (life.move == nullptr || life.move->ending || catches_up()))
    return chronicle.reach(
        "a save was used up");  // `check_owner` objects to a guest in the old epoch.
  if (life.revived_on == owner)
    return chronicle.reach(owner == life.move->source->name()
                               ? "an operator revived a copy on a source"
                               : "an operator revived a copy on a destination");
  Move* const move = life.move;
  if (move != nullptr && owner == move->source->name() &&
      move->member(name).fate == Move::Fate::kLeftOut) {
    return chronicle.reach("a source took back a guest whose commit had won");
  }
  if (move == nullptr || owner != move->destination->name() ||
      !move->may_commit(move->member(name))) {
    return chronicle.violation("P3: etcd gives {} to {} without the source's leave", name, owner);
  }

  move->committed.insert(name);

  if (!move->destination->agent().serving()) chronicle.reach("a dead destination's commit won");
  for (const Move::Member& member : move->members) {
    if (moved.contains(member.life) || !member.life->record) continue;
    if (!move->options.commit_each()) {
      chronicle.violation("P8: {} commits {} without {}", move->id, name, member.life->spec.name);
    }
  }
}

}  // namespace caravan::sim
