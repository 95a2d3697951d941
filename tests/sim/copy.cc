#include "sim/copy.h"

#include "sim/world.h"

namespace caravan::sim {

Copy::Copy(Machine& machine, GuestRegion region, const Arena& arena, Endpoint address)
    : machine_(machine),
      scheduler_(machine.world().scheduler),
      process_{machine.clock()},
      region_(std::move(region)),
      arena_(arena),
      address_(address),
      guest_(Guest::boot(region_, arena, address).value()) {
  scheduler_.spawn(process_, "guest", [this] { live(); });
}

bool Copy::may_execute() const {
  const ControlBlock& block = control();
  return alive() && block.started && !block.retired && !block.gate.stopped() &&
         machine_.now() < block.lease_end.load();
}

bool Copy::waits_for_memory() const {
  if (!may_execute() || !machine_.agent().serving()) return false;
  const std::shared_ptr<Vm> vm = machine_.agent().hypervisor().find(name_);
  return vm && vm->waiting_for_memory();
}

void Copy::ring() {
  rung_ = true;
  doorbell_.wake_one();
}

void Copy::kill() {
  process_.dead = true;
  for (const auto& [id, socket] : std::exchange(sockets_, {})) {
    socket->closed = true;
    socket->changed.wake_all();
  }
  machine_.doorbell().wake_all();
}

void Copy::agent_died() {
  if (parent_ != Parent::kAlive) return;
  parent_ = Parent::kDead;
  ring();
}

std::shared_ptr<Socket> Copy::connect() {
  return sockets_[++connections_] = std::make_shared<Socket>(Socket{WaitList(scheduler_)});
}

void Copy::live() {
  while (true) {
    const bool slow =
        !machine_.world().calm && scheduler_.dice().chance(0.1) && control().gate.try_enter();
    const Guest::Effects effects = slow ? run_slow_batch() : run_batch();
    if (effects.ring_agent) {
      rang_agent = true;
      machine_.doorbell().wake_all();
    }
    if (effects.exit) {
      machine_.world().custody.copy_ended(*this);
      return kill();
    }
    const Duration rest = std::min(effects.wake_at - machine_.now(), kForever);
    if (rest <= 0s || !doorbell_.wait_until([&] { return rung_; }, rest)) scheduler_.sleep(0s);
  }
}

Guest::Effects Copy::run_batch() {
  ran_at = scheduler_.now();
  rung_ = false;
  if (parent_ == Parent::kDead) {
    parent_ = Parent::kKnownDead;
    guest_->agent_died(machine_.now());
  }
  read_sockets();
  const auto progress = [&] { return control().cpu.steps + control().pages_dirtied; };
  const uint64_t before = progress();
  const Guest::Effects effects = guest_->run(machine_.now());
  machine_.world().oracle.copy_ran(*this, /*executed=*/progress() != before);
  write_sockets();
  return effects;
}

// Guest::run takes no simulated time. To give the agent a guest that is inside its gate, this waits
// there, and does the batch at the last moment, even if the gate has begun to close by then.
Guest::Effects Copy::run_slow_batch() {
  Gate& gate = control().gate;
  scheduler_.sleep(scheduler_.dice().scale(10us, 2ms));
  if (!gate.leave_and_ring()) return run_batch();

  machine_.world().chronicle.reach("a guest was inside its gate when that closed");
  (void)gate.open_and_ring();
  Guest::Effects effects = run_batch();
  gate.close();
  effects.ring_agent = true;
  effects.wake_at = machine_.now();
  return effects;
}

void Copy::read_sockets() {
  for (const auto& [id, socket] : sockets_) {
    Connection& connection = guest_->connection(id, socket->sent_at);
    if (!socket->to_guest.empty()) connection.receive(std::exchange(socket->to_guest, {}));
    if (!socket->closed) continue;
    connection.hang_up({}, socket->sent_at);
    connection.end_input();
  }
}

void Copy::write_sockets() {
  std::erase_if(sockets_, [&](const auto& entry) {
    const auto& [id, socket] = entry;
    Connection& connection = guest_->connection(id);
    while (!connection.output().empty()) {
      socket->to_client += connection.output();
      connection.sent(connection.output().size());
      socket->changed.wake_all();
    }
    if (!connection.finished()) return false;
    if (!socket->closed && control().lease_end.load() == kNever && !connection.was_sent_on()) {
      control().may_move_to != 0
          ? machine_.world().chronicle.reach("a request broke, since its guest may have moved")
          : machine_.world().chronicle.violation("P4: {} breaks a request, though it has no leave",
                                                 name_);
    }
    socket->closed = true;
    socket->changed.wake_all();
    guest_->disconnect(id);
    return true;
  });
}

}  // namespace caravan::sim
