#include "sim/restores.h"

#include <algorithm>

#include "agent/vms/quarantine.h"
#include "registry/calls/inventory.h"
#include "registry/recovery/generation.h"
#include "sim/commands.h"
#include "sim/liar.h"

namespace caravan::sim {
namespace {

// The VM has gone on elsewhere, or its migration has been settled against it, and its host will end
// it on hearing so.
bool is_void(const Holding& holding) {
  if (holding.move == nullptr) return false;
  const Machine& host = holding.copy->machine();
  const Move::Member& member = holding.move->member(holding.copy->name());
  if (member.life->move != holding.move && member.life->move->source != &host) return true;
  const Machine& other = holding.move->other_end(host);
  const bool quarantined = holding.copy->metadata().quarantined;
  if (quarantined && host.world().etcd.restored()) return false;  // No word can reach it now.
  return member.vouched_for_by.contains(other.name()) ||
         (!quarantined && member.taken_over_by == &other) ||
         (member.fate == Move::Fate::kAborted && &host == holding.move->destination);
}

const Holding* find_whole(const Life& life) {
  const auto found = std::ranges::find_if(life.holdings, [](const Holding& holding) {
    return holding.whole_since && !holding.until && !holding.given_up && !is_void(holding);
  });
  return found == life.holdings.end() || !life.promised ? nullptr : &*found;
}

bool is_in_quarantine(Machine& machine, const std::string& name) {
  const std::shared_ptr<Vm> vm = machine.agent().hypervisor().find(name);
  return vm && is_quarantined(*vm);
}

}  // namespace

Restores::Restores(World& world) : world_(world) {
  world.etcd.on_synced = std::bind_front(&Restores::check_losses, this);
}

void Restores::take_snapshot() { snapshots_.push_back(world_.etcd.read_all()); }

void Restores::restore_any() {
  Dice& dice = world_.dice;
  if (snapshots_.empty() || dice.chance(0.2)) return restore({});
  restore(dice.chance(0.3) ? snapshots_.back() : dice.pick(snapshots_));
}

void Restores::restore(const Snapshot& snapshot) {
  world_.chronicle.trace("etcd goes back to revision {}", raw(snapshot.revision));
  world_.chronicle.reach(snapshot.entries.empty() ? "etcd lost all its data" : "etcd was restored");
  std::vector<std::string> hosts;  // As the authority's ledger would name them.
  for (const Machine& machine : world_.machines) hosts.push_back(machine.name());
  world_.etcd.restore(snapshot, hosts);
}

void Restores::check_losses(const calls::Synced& answer) {
  for (const records::Vm& vm : answer.lost()) {
    const auto life = world_.oracle.lives().find(vm.name());
    if (life == world_.oracle.lives().end() || life->second.claimed_by_liar) continue;
    world_.chronicle.reach("the registry called a VM lost");
    if (const Holding* const whole = find_whole(life->second)) {
      world_.chronicle.violation("P11: {} is called lost, but {} has it", vm.name(),
                                 whole->copy->machine().name());
    }
  }
}

void Restores::etcd_changed() {
  Store& store = world_.etcd.store();
  if (!check_nobody_awaited(store, "judge").ok()) return;
  for (const auto& [name, life] : world_.oracle.lives()) {
    const Holding* const whole = find_whole(life);
    if (life.record || life.claimed_by_liar || whole == nullptr) continue;
    records::Vm named;
    named.set_name(name);
    if (!read_findings(store, {&named, 1}).value().empty()) continue;
    world_.chronicle.violation("P11: nobody is awaited, but etcd knows nothing of {} on {}", name,
                               whole->copy->machine().name());
  }
}

// Empty if nothing is.
std::string Restores::find_unrecovered() {
  const std::vector<std::string> awaited = read_recovery(world_.etcd.store()).value().awaited;
  for (const std::string& host : awaited) {
    if (!host.starts_with(Liar::kName)) return host + " is awaited";
    CHECK(give_up_host(world_.etcd.store(), host).ok());
  }
  for (Machine& machine : world_.machines) {
    if (!machine.healthy()) return machine.name() + " does not serve";
    for (const auto& [name, vm] : machine.agent().hypervisor().vms()) {
      if (is_quarantined(*vm)) continue;
      if (!vm->idle())
        return fmt::format("{} is {} on {}", name, vm->describe_activity(), machine.name());
      const Life& life = world_.oracle.lives().at(name);
      const records::Vm record = life.record.value_or(records::Vm());
      if (!life.claimed_by_liar &&
          (record.host() != machine.name() || record.epoch() != raw(vm->metadata().epoch)))
        return fmt::format("{} runs on {} without a record", name, machine.name());
    }
  }
  return "";
}

// The oracle knows which copy has every write, and Custody that none has been ended out of turn.
void Restores::resolve_quarantines() {
  for (auto& [name, life] : world_.oracle.lives()) {
    for (Machine& machine : world_.machines) {
      if (!is_in_quarantine(machine, name)) continue;
      const Copy& copy = life.latest_on(machine);
      if (!copy.metadata().migration.str().empty()) {
        world_.chronicle.reach("a restore left a copy in quarantine");
      } else if (life.claimed_by_liar) {
        world_.chronicle.reach("a liar had a VM stopped in a recovery");
      } else if (life.promised) {
        world_.chronicle.violation("{} was stopped on {}, with no other copy running", name,
                                   machine.name());
      }
      const bool wanted = life.promised && life.copy_that_is(Standing::kResident) == nullptr &&
                          life.whole_on(machine, world_.scheduler.now()) &&
                          life.find_difference(copy).empty();
      const Status done = wanted ? revive(machine, name) : discard(machine, name);
      if (!done.ok() && is_in_quarantine(machine, name))
        world_.chronicle.violation("{} cannot leave quarantine: {}", name, message_of(done));
    }
  }
}

void Restores::see_through() {
  world_.scheduler.sleep(10s);  // For every host to hear of the liar's last claim.
  if (!world_.await([&] { return find_unrecovered().empty(); }, world_.settles_within, 50ms))
    world_.chronicle.violation("the recovery does not end: {}", find_unrecovered());
  resolve_quarantines();
}

}  // namespace caravan::sim
