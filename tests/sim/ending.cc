#include "sim/ending.h"

#include <algorithm>

#include "agent/vms/quarantine.h"
#include "sim/client.h"
#include "sim/commands.h"

namespace caravan::sim {
namespace {

constexpr Duration kInterval = 50ms;

bool has_claims(FrameStore& store) {
  const FramesLocked locked(store);
  return store.templates().has_claims();
}

// Empty if nothing is.
std::string find_unsettled(World& world) {
  for (Machine& machine : world.machines) {
    if (!machine.healthy()) return machine.name() + " does not serve";
    for (const auto& [name, vm] : machine.agent().hypervisor().vms()) {
      if (!vm->idle())
        return fmt::format("{} is {} on {}", name, vm->describe_activity(), machine.name());
      if (vm->metadata().standing != Standing::kResident) return name + " is not a resident";
    }
    if (FrameStore& store = machine.agent().hypervisor().store(); has_claims(store))
      return machine.name() + " has a template's frames that are neither indexed nor merged";
    if (const std::string left = Deadlines::find_leftovers(machine); !left.empty()) {
      return fmt::format("{} has {}", machine.name(), left);
    }
    const std::vector<MigrationEntry> open =
        world.etcd.truth().open_migrations_of(machine.name()).value();
    if (!open.empty()) return open.front().record.status().id() + " is open in etcd";
  }
  for (const Move& move : world.oracle.moves()) {
    if (!move.ending) return move.id + " has not ended";
  }
  return "";
}

// The one case that needs an operator: the host that was to run a guest has lost it, and cannot say
// that it never ran it. If it did not, the other copy must be fit to run.
void resolve_quarantines(World& world) {
  for (auto& [name, life] : world.oracle.lives()) {
    for (const Holding& holding : life.holdings) {
      Machine& machine = holding.copy->machine();
      if (holding.until || holding.move == nullptr || !machine.healthy()) continue;
      const std::shared_ptr<Vm> vm = machine.agent().hypervisor().find(name);
      const Move::Member& member = holding.move->member(name);
      const Machine& other = holding.move->other_end(machine);
      const bool stranded = holding.move->runner(member) == &other;
      if (!vm || !is_quarantined(*vm) || life.deleted() || !stranded ||
          life.whole_on(other, world.scheduler.now()))
        continue;
      (member.taken_over_by == nullptr ? revive(machine, name) : discard(machine, name))
          .IgnoreError();
      break;
    }
  }
}

void settle(World& world) {
  const auto settled = [&] {
    resolve_quarantines(world);
    return find_unsettled(world).empty();
  };
  if (!world.await(settled, world.settles_within, kInterval)) {
    world.chronicle.violation("things do not settle: {}", find_unsettled(world));
  }
}

void check_survivor(World& world, Life& life, Copy& copy) {
  world.oracle.compare_memory(life, copy);
  if (copy.metadata().paused) pause(copy.machine(), copy.name(), false).IgnoreError();
  const std::shared_ptr<Vm> vm = copy.machine().agent().hypervisor().find(copy.name());
  if (!vm) return world.chronicle.violation("{} runs without its agent's knowledge", copy.name());

  const bool idle = life.spec.reads_per_s + life.spec.writes_per_s == 0;
  const uint64_t steps = copy.control().cpu.steps;
  const auto progresses = [&] {
    return idle || vm->waiting_for_memory() || copy.control().cpu.steps > steps;
  };
  Client client(world, copy.name());
  const auto answers = [&] { return client.read(0, kInterval); };
  if (world.await(progresses, 2s, 5ms) && world.await(answers, 10s, 5ms)) return;
  // Its agent may only now have learnt of a deletion that seemed to fail.
  if (life.deleted() && !copy.is(Standing::kResident)) return;
  world.chronicle.violation("{} is stuck on {}", copy.name(), copy.machine().name());
}

// Custody has judged every copy that a host has ended. Any other that is left must run.
void check_fate(World& world, Life& life) {
  if (Copy* const copy = life.copy_that_is(Standing::kResident)) {
    return check_survivor(world, life, *copy);
  }
  const auto kept = [](const Holding& holding) { return !holding.until; };
  if (life.promised && std::ranges::any_of(life.holdings, kept)) {
    world.chronicle.violation("P3 or P4: {} does not run, though a whole copy is left",
                              life.spec.name);
  }
}

void empty(World& world, Machine& machine) {
  Hypervisor& hypervisor = machine.agent().hypervisor();
  for (const auto& vm : hypervisor.select([](const Vm&) { return true; })) {
    remove(machine, vm->name()).IgnoreError();
  }
  const api::TemplateList list = machine.agent().templates().list();
  for (const api::Template& each : list.templates()) {
    if (each.held()) drop_template(machine, each.name()).IgnoreError();
  }
  if (!world.await([&] { return hypervisor.store().used() == 0; }, 1s, kInterval)) {
    world.chronicle.violation("P5: {} has nothing left, but uses {} frames", machine.name(),
                              hypervisor.store().used());
  }
}

}  // namespace

void check_ending(World& world) {
  if (world.etcd.restored()) world.restores.see_through();
  settle(world);
  for (auto& [name, life] : world.oracle.lives()) check_fate(world, life);
  for (Machine& machine : world.machines) empty(world, machine);
  settle(world);
  world.reports.inspect_agents();
}

}  // namespace caravan::sim
