#include "sim/prepared.h"

#include "sim/commands.h"

namespace caravan::sim {

Result<std::string> prepare(Machine& source, Machine& destination, const Names& excepted,
                            uint64_t bandwidth_bits_per_s) {
  api::StartMigrationRequest request;
  request.set_destination(destination.name());
  request.set_drain(true);
  request.mutable_vms()->Assign(excepted.begin(), excepted.end());
  request.mutable_options()->set_prepare(true);
  request.mutable_options()->set_bandwidth_bits_per_s(bandwidth_bits_per_s);
  source.world().chronicle.trace("operator, on {}: {}", source.name(), request.ShortDebugString());
  std::string id;
  RETURN_IF_ERROR(source.call([&](Agent& agent) {
    ASSIGN_OR_RETURN(const api::Migration status, agent.migrations().start(request, "operator"));
    id = status.id();
    return ok();
  }));
  return id;
}

api::Migration status_of(Machine& source, const std::string& id) {
  api::Migration unknown;
  unknown.set_state(api::Migration::UNKNOWN);
  if (!source.agent().serving()) return unknown;
  const auto board = source.agent().migrations().board_of(id);
  return board.ok() ? (*board)->status() : unknown;
}

uint64_t prepared_frames(Machine& machine) {
  uint64_t frames = 0;
  if (!machine.agent().serving()) return frames;
  for (const auto& [source, copy] : machine.agent().host().prepared) frames += copy->frames();
  return frames;
}

void trouble_prepared(Machine& source, Machine& destination) {
  World& world = source.world();
  Machine& victim = world.dice.chance(0.5) ? source : destination;
  const Machine& other = &victim == &source ? destination : source;
  int& cuts = world.network.wire(victim.name(), other.name()).cuts;
  const uint32_t kind = world.dice.between(0, 4);
  world.chronicle.trace("trouble of kind {} for the prepared copy, on {}", kind, victim.name());
  if (kind == 0) return fill(destination, world.dice.between(0, 10));
  if (kind == 1) {
    for (Circuit& circuit : world.network.circuits()) {
      if (circuit.touches(source.name()) && circuit.touches(destination.name())) circuit.reset();
    }
    return;
  }
  const bool kills = kind == 2;
  kills ? victim.kill_agent() : void(++cuts);
  world.scheduler.sleep(world.dice.scale(10ms, 6s));
  kills ? victim.restart() : void(--cuts);
}

void end_prepared(World& world) {
  const auto all_ended = [&] {
    bool ended = true;
    for (Machine& machine : world.machines) {
      const auto open = world.etcd.truth().open_migrations_of(machine.name(), true).value();
      ended &= machine.healthy() && std::ranges::none_of(open, [](const MigrationEntry& each) {
                 return each.record.status().prepares();
               });
      if (!machine.healthy()) continue;
      for (const api::Migration& status : machine.agent().migrations().history().latest) {
        if (!status.prepares() || is_final(status)) continue;
        const auto cancel = [&](Agent& agent) {
          return agent.migrations().cancel(status.id(), "cancelled").status();
        };
        ended &= machine.call(cancel).ok();
      }
    }
    return ended;
  };
  if (!world.await(all_ended, 1min, 100ms))
    world.chronicle.violation("a prepared copy does not end");
  if (!world.await([&] { return std::ranges::none_of(world.machines, prepared_frames); }, 10s,
                   50ms))
    world.chronicle.violation("P5: the frames of a prepared copy outlast it");
}

}  // namespace caravan::sim
