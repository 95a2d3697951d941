#include "sim/commands.h"

#include "agent/vms/quarantine.h"
#include "agent/vms/vm_factory.h"
#include "agent/vms/vms.h"

namespace caravan::sim {
namespace {

Status order(Machine& machine, const std::string& what, absl::FunctionRef<Status(Agent&)> command) {
  Chronicle& chronicle = machine.world().chronicle;
  chronicle.trace("operator, on {}: {}", machine.name(), what);
  Status status = machine.call(command);
  if (!status.ok()) chronicle.trace("operator: could not {}: {}", what, message_of(status));
  return status;
}

Status change_templates(Machine& machine, const std::string& what,
                        absl::FunctionRef<Status(Templates&)> change) {
  return order(machine, what, [&](Agent& agent) { return change(agent.templates()); });
}

Result<Names> create(Machine& machine, api::CreateVmsRequest request, uint32_t pages,
                     const std::optional<Origin>& origin, WorkloadSpec spec, uint32_t count) {
  std::map<std::string, Life>& lives = machine.world().oracle.lives();
  const MergedPool pool = merged_pool(spec, pages, count);
  request.mutable_pool()->set_frames(pool.frames);
  request.mutable_pool()->set_seed(pool.seed);
  Names names;
  for (uint32_t index = 0; index < count; ++index) {
    spec.name = names.emplace_back(fmt::format("{}-{}", spec.set, index));
    CHECK(lives.emplace(spec.name, Life{spec, index, count, origin}).second);
    api::CreateVmsRequest::Guest& guest = *request.add_guests();
    guest.set_name(spec.name);
    guest.set_boot(to_boot_string(spec));
    const MergedPages merged = merged_pages(spec, pages, index, count);
    guest.mutable_merged_pages()->Assign(merged.pages.begin(), merged.pages.end());
    guest.mutable_merged_frames()->Assign(merged.frames.begin(), merged.frames.end());
  }
  const std::string what = fmt::format("make {} of {}{}, like: {}", count, request.template_name(),
                                       request.clone_of(), request.guests(0).boot());
  RETURN_IF_ERROR(order(machine, what, [&](Agent& agent) {
    RETURN_IF_ERROR(create_vms(agent.host(), request).status());
    for (const std::string& name : names) {
      lives.at(name).promised = true;
      if (!lives.at(name).record && !machine.world().etcd.restored())
        machine.world().chronicle.violation("P9: {} is said to exist, but has no record", name);
    }
    return ok();
  }));
  if (pool.frames > 0) machine.world().chronicle.reach("guests were given merged pages");
  return names;
}

}  // namespace

Status create_template(Machine& machine, const Image& image) {
  bool first = true;
  const auto header_only = [&](api::TemplatePiece& piece) {
    api::TemplatePiece::Header& header = *piece.mutable_header();
    header.set_name(image.name);
    header.set_pages(image.pages);
    header.mutable_generated()->set_seed(image.seed);
    header.mutable_generated()->set_zero_fraction(image.zero_fraction);
    return std::exchange(first, false);
  };
  return change_templates(
      machine, fmt::format("make template {} of {} pages", image.name, image.pages),
      [&](Templates& templates) { return templates.create(header_only).status(); });
}

Status drop_template(Machine& machine, const std::string& name) {
  return change_templates(machine, "delete template " + name, [&](Templates& templates) {
    return templates.remove(name, /*force=*/true);
  });
}

void fill(Machine& machine, uint32_t frames_to_leave) {
  if (!machine.agent().serving()) return;
  const uint32_t available = machine.agent().hypervisor().store().available();
  if (available <= frames_to_leave) return;
  const uint64_t seed = machine.world().dice.bits();
  create_template(machine, {fmt::format("ballast-{:x}", seed), available - frames_to_leave, seed})
      .IgnoreError();
}

Result<Names> create_set(Machine& machine, const Image& image, WorkloadSpec spec, uint32_t count) {
  api::CreateVmsRequest request;
  request.set_template_name(image.name);
  return create(machine, request, image.pages,
                Origin::generated(image.pages, image.seed, image.zero_fraction), std::move(spec),
                count);
}

Result<Names> clone_set(Machine& machine, const std::string& parent, WorkloadSpec spec,
                        uint32_t count) {
  api::CreateVmsRequest request;
  request.set_clone_of(parent);
  const uint32_t pages = machine.world().oracle.lives().at(parent).origin->pages;
  return create(machine, request, pages, std::nullopt, std::move(spec), count);
}

Status pause(Machine& machine, const std::string& vm, bool paused) {
  return order(machine, (paused ? "pause " : "resume ") + vm, [&](Agent& agent) {
    api::VmOrder order;
    order.add_names(vm);
    RETURN_IF_ERROR(PauseOrders().give(agent.host(), order, paused));
    Copy& copy = machine.world().oracle.lives().at(vm).latest_on(machine);
    // One that is frozen inside its gate stops as soon as it thaws.
    const bool executes = copy.may_execute() && copy.process().running();
    if (copy.is(Standing::kResident) && (copy.metadata().paused != paused || (paused && executes)))
      machine.world().chronicle.violation("P9: {} is not as the operator was told", vm);
    return ok();
  });
}

// One that fails may have been written to etcd all the same.
Status remove(Machine& machine, const std::string& vm) {
  Life& life = machine.world().oracle.lives().at(vm);
  life.promised = false;
  return order(machine, "delete " + vm, [&](Agent& agent) {
    api::VmOrder deletion;
    deletion.add_names(vm);
    RETURN_IF_ERROR(delete_vms(agent.host(), deletion));
    // A record from a snapshot may be left, which then shows it as lost.
    if ((life.record && !machine.world().etcd.restored()) ||
        life.copy_that_is(Standing::kResident) != nullptr)
      machine.world().chronicle.violation("P9: {} is said to be deleted, and is not", vm);
    return ok();
  });
}

Status revive(Machine& machine, const std::string& vm) {
  Life& life = machine.world().oracle.lives().at(vm);
  life.revived_on = machine.name();
  api::ReviveVmRequest request;
  request.set_name(vm);
  request.set_recorded_epoch(life.record ? life.record->epoch() : 0);
  const auto revive = [&](Agent& agent) { return revive_vm(agent.host(), request); };
  return machine.world().etcd.truth().permit_revival(
      machine.name(), vm, life.copies.front()->metadata().id, Epoch{request.recorded_epoch()},
      [&] { return order(machine, "revive " + vm, revive); });
}

Status discard(Machine& machine, const std::string& vm) {
  for (Holding& holding : machine.world().oracle.lives().at(vm).holdings)
    holding.given_up |= &holding.copy->machine() == &machine;
  return order(machine, "discard " + vm,
               [&](Agent& agent) { return discard_vm(agent.host(), vm); });
}

void remove_by_force(World& world, const std::string& vm) {
  Life& life = world.oracle.lives().at(vm);
  if (!life.record) return;
  world.chronicle.trace("operator: delete {} by force", vm);
  life.promised = false;
  CHECK(world.etcd.truth().tombstone_vms({&*life.record, 1}).ok());
  world.etcd.on_change({});
}

api::Migration save(Machine& machine, const Names& vms, bool dry_run,
                    const SaveProgress& progress) {
  api::Migration status;
  status.set_state(api::Migration::UNKNOWN);
  const SaveOrder wish{migration_id(machine.world().dice.bits()), vms, dry_run};
  order(machine, fmt::format("save {} VMs as {}", vms.size(), wish.id), [&](Agent& agent) {
    status = save_vms(agent.saves(), wish, progress);
    return ok();
  }).IgnoreError();
  return status;
}

Status resume(Machine& machine, const std::string& vm, bool force) {
  return order(machine, fmt::format("resume the save of {}{}", vm, force ? " by force" : ""),
               [&](Agent& agent) { return agent.saves().resume({vm}, force).status(); });
}

Result<Move*> migrate(Machine& source, Machine& destination, const Names& vms,
                      const api::MigrationOptions& options, bool drain) {
  api::StartMigrationRequest request;
  request.set_destination(destination.name());
  request.set_drain(drain);
  request.mutable_vms()->Assign(vms.begin(), vms.end());
  *request.mutable_options() = options;
  Move* move = nullptr;
  RETURN_IF_ERROR(order(source, "start " + request.ShortDebugString(), [&](Agent& agent) {
    ASSIGN_OR_RETURN(const api::Migration status, agent.migrations().start(request, "operator"));
    if (status.vms().empty()) return invalid("{}", status.reason());
    move = &source.world().oracle.move_started(status, options, source, destination);
    return ok();
  }));
  source.world().chronicle.reach("started " + move->manner());
  return move;
}

Result<api::Drain> order_drain(Machine& source, api::DrainOrder drain, uint32_t believed_frames) {
  World& world = source.world();
  for (const Machine& other : world.machines) {
    api::Host& host = *drain.mutable_site()->add_neighbours();
    host.set_name(other.name());
    host.set_memory_cap_bytes(believed_frames * kPageBytes);
  }
  const auto note = [&world, &source](const api::Migration& leg,
                                      const api::MigrationOptions& options) {
    for (Machine& other : world.machines) {
      if (other.name() == leg.destination() && !leg.vms().empty())
        world.oracle.move_started(leg, options, source, other);
    }
  };
  api::Drain started;
  RETURN_IF_ERROR(order(source, "drain " + drain.ShortDebugString(), [&](Agent& agent) {
    ASSIGN_OR_RETURN(started, agent.drains().start(drain, "operator", note));
    return ok();
  }));
  return started;
}

Status cancel(Move& move) {
  return order(*move.source, "cancel " + move.id, [&](Agent& agent) {
    agent.drains().stop_after(move.id, "cancelled");
    for (const auto& outbound : move.outbounds()) {
      outbound->cancel("cancelled");
      outbound->stop_waiting();
    }
    move.cancelled = true;
    return ok();
  });
}

}  // namespace caravan::sim
