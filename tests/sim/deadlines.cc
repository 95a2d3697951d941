#include "sim/deadlines.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>

#include "sim/world.h"
#include "vm/recount.h"

namespace caravan::sim {
namespace {

constexpr Duration kPatrolInterval = 50ms;
constexpr Duration kResumeWithin = 5s;
constexpr Duration kFreeWithin = 10s;
constexpr Duration kGiveWayWithin = 500ms;
constexpr Duration kLeaveDoubtWithin = 2s;  // A call to etcd may have to time out first.

uint64_t real_frames(const Arena& arena) {
  constexpr uint64_t kBlockBytes = 512;
  struct stat status {};
  CHECK(::fstat(arena.frames_file().fd(), &status) == 0);
  return status.st_blocks * kBlockBytes / kPageBytes;
}

// With or without a process.
size_t count(Machine& machine, Standing standing) {
  const auto wanted = [&](const Vm& vm) { return vm.notes().standing == standing; };
  return machine.agent().hypervisor().select(wanted).size();
}

// It has given leave, or is a new agent that cannot know. The promise is that its status says so.
bool source_in_doubt(const Move& move) {
  return std::ranges::any_of(move.outbounds(), [](const auto& outbound) {
    return outbound->status().state() == api::Migration::COMMITTING;
  });
}

// Whether the host has a guest that it may give up without a word from etcd: one that has no leave
// yet, or whose source it can ask, unless it has seen the commit that makes it its own.
bool can_give_way(Machine& machine) {
  World& world = machine.world();
  const auto dispensable = [&](const Vm& vm) {
    if (vm.notes().standing != Standing::kInDoubt)
      return vm.notes().standing == Standing::kArriving;
    const std::string round = vm.notes().migration.str();
    const auto reaches_source = [&](const Circuit& circuit) {
      return round.starts_with(circuit.migration()) && !circuit.severed();
    };
    return std::ranges::any_of(world.network.circuits(), reaches_source) && !vm.notes().committed;
  };
  return !machine.agent().hypervisor().select(dispensable).empty();
}

}  // namespace

Deadlines::Deadlines(World& world) : world_(world) {
  world.scheduler.spawn([this] {
    for (;; world_.scheduler.sleep(kPatrolInterval)) patrol();
  });
}

void Deadlines::patrol() {
  ++patrols_;
  world_.oracle.collect_endings();
  for (const auto& [name, life] : world_.oracle.lives()) watch_lent(life);
  for (Machine& machine : world_.machines) {
    if (!machine.healthy()) continue;
    check_books(machine);
    watch_host(machine);
    watch_residents(machine);
  }
}

bool Deadlines::has_lasted(const std::string& state, Duration limit, uint32_t faults) {
  const Time now = world_.scheduler.now();
  Watch& watch = watches_.try_emplace(state, Watch{now, patrols_}).first->second;
  if (watch.last_patrol + 1 < patrols_ || (faults & ~watch.faults) != 0) watch.since = now;
  watch.faults = faults;
  watch.last_patrol = patrols_;
  return now - watch.since > limit;
}

void Deadlines::watch_lent(const Life& life) {
  const Copy* const copy = life.copy_that_is(Standing::kLent);
  if (copy == nullptr || life.move == nullptr || !life.record) return;
  Machine& source = copy->machine();
  const Move& move = *life.move;
  const Circuit* const circuit = world_.network.circuit_of(move.id);
  if (!source.healthy() || life.record->host() != source.name() ||
      life.record->epoch() != raw(copy->notes().epoch) || !circuit->severed()) {
    return;
  }
  if (!world_.etcd.reliable_for(source.name()) && source_in_doubt(move)) {
    return world_.chronicle.reach("a source in doubt had to wait for etcd");
  }
  // Faults that follow each other count from the latest, but one that lasts has its own clock.
  bool late = has_lasted(copy->name() + " is lent in vain", kResumeWithin, circuit->faults());
  for (uint32_t rest = circuit->faults(); rest != 0; rest &= rest - 1) {
    const int fault = std::countr_zero(rest);
    late |= has_lasted(fmt::format("{} is lent despite {}", copy->name(), fault), kResumeWithin);
  }
  if (late) {
    world_.chronicle.violation("P4: {} does not run on {} again in time", copy->name(),
                               source.name());
  }
}

void Deadlines::watch_host(Machine& machine) {
  const auto in_use = [&](const Circuit& circuit) {
    return circuit.touches(machine.name()) && !circuit.severed();
  };
  if (std::ranges::any_of(world_.network.circuits(), in_use)) return;
  if (!world_.etcd.reliable_for(machine.name())) {
    if (count(machine, Standing::kInDoubt) > 0) {
      return world_.chronicle.reach("a destination in doubt had to wait for etcd");
    }
    if (std::ranges::any_of(world_.oracle.moves(), [&](const Move& move) {
          return move.source == &machine && source_in_doubt(move);
        })) {
      return;
    }
  }
  const std::string leftovers = find_leftovers(machine);
  if (!leftovers.empty() && has_lasted(machine.name() + " has leftovers", kFreeWithin)) {
    world_.chronicle.violation("P5: {} still has {}", machine.name(), leftovers);
  }
}

std::string Deadlines::find_leftovers(Machine& machine) {
  Hypervisor& hypervisor = machine.agent().hypervisor();
  const FrameStore& store = hypervisor.store();
  if (store.reserved() > 0) return fmt::format("{} frames reserved", store.reserved());
  for (const auto& [name, vm] : hypervisor.vms()) {
    const Standing standing = vm->notes().standing;
    if (standing == Standing::kArriving || standing == Standing::kInDoubt) return "guest " + name;
  }
  // Its pins on a template that is held would show in no count.
  if (hypervisor.has_tenants()) return "an inbound migration";
  if (hypervisor.dismantling()) return "the frames of guests that are gone";
  if (store.used() > Recount::of(hypervisor).mapped) return "frames that nothing maps";
  if (real_frames(store.arena()) > store.used()) return "memory behind free frames";
  return "";
}

void Deadlines::watch_residents(Machine& machine) {
  for (const auto& [name, vm] : machine.agent().hypervisor().vms()) {
    if (vm->notes().standing != Standing::kResident || !vm->waiting_for_memory() || !vm->alive() ||
        vm->control().gate.closing()) {
      continue;
    }
    world_.chronicle.reach("a resident waited for a frame");
    // Each has a clock of its own, which the other's coming and going does not reset.
    const bool starved = can_give_way(machine) && has_lasted(name + " starves", kGiveWayWithin);
    const bool kept_waiting = count(machine, Standing::kInDoubt) > 0 &&
                              world_.etcd.reliable_for(machine.name()) &&
                              has_lasted(name + " waits for a commit", kLeaveDoubtWithin);
    if (starved || kept_waiting) {
      world_.chronicle.violation("P6: {} stalls for a drain into {}", name, machine.name());
    }
  }
}

void Deadlines::check_books(Machine& machine) {
  Hypervisor& hypervisor = machine.agent().hypervisor();
  const FrameStore& store = hypervisor.store();
  if (uint64_t{store.used()} + store.reserved() > machine.capacity() ||
      store.peak() > machine.capacity()) {
    world_.chronicle.violation("P6: {} has passed its cap", machine.name());
  }
  if (const Recount::Findings recount = Recount::of(hypervisor);
      recount.leaked + recount.wrong > 0) {
    world_.chronicle.violation("P2 or P5: a recount on {} finds {} frames leaked and {} wrong",
                               machine.name(), recount.leaked, recount.wrong);
  }
}

}  // namespace caravan::sim
