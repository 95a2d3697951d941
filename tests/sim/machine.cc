#include "sim/machine.h"

#include "sim/world.h"

namespace caravan::sim {

Machine::Machine(World& world, uint32_t number, uint32_t capacity, double clock_rate)
    : save_disk(world.scheduler),
      world_(world),
      name_(fmt::format("h{}", number)),
      address_(Endpoint::parse(fmt::format("192.0.2.{}:7400", number)).value()),
      capacity_(capacity),
      clock_{Instant(world.dice.scale(1s, 1000h)), clock_rate},
      doorbell_(world.scheduler),
      callers_(world.scheduler),
      agent_(&Agent::start(*this)) {}

Instant Machine::now() const { return clock_.at(world_.scheduler.now()); }

Status Machine::call(absl::FunctionRef<Status(Agent&)> command) {
  Agent& agent = *agent_;
  std::optional<Status> answer;
  if (agent.serving()) {
    world_.scheduler.spawn(agent.process(), "call", [&] {
      answer = command(agent);
      callers_.wake_all();
    });
    callers_.wait_until([&] { return answer || agent.process().dead; });
  }
  return answer.value_or(error(Code::kUnavailable, "the agent on {} is not there", name_));
}

Copy& Machine::add_copy(GuestRegion region, const Arena& arena) {
  const uint64_t earlier = AgentArea::of(region).address;
  const Endpoint address =
      earlier != 0 ? Endpoint::unpack(earlier) : address_.with_port(copies_.size() + 1);
  if (earlier != 0) world_.chronicle.reach("a lent copy got a new process");
  Copy& copy = copies_.emplace_back(*this, std::move(region), arena, address);
  if (freezes_new_copies) ++copy.process().freezes;
  world_.oracle.copy_launched(copy);
  return copy;
}

std::vector<Copy*> Machine::copies(absl::FunctionRef<bool(const Copy&)> wanted) {
  std::vector<Copy*> found;
  for (Copy& copy : copies_) {
    if (wanted(copy)) found.push_back(&copy);
  }
  return found;
}

void Machine::end_agent() {
  world_.reports.inspect_agents();
  agent_->process().dead = true;
  world_.oracle.agent_died(*this);
  callers_.wake_all();
}

void Machine::kill_agent() {
  end_agent();
  for (Circuit& circuit : world_.network.circuits()) circuit.hang_up(agent_->process());
  for (Copy& copy : copies_) copy.agent_died();
}

void Machine::crash() {
  end_agent();
  for (Copy& copy : copies_) world_.kill(copy);
  save_disk.cut_power();
}

void Machine::restart() {
  if (agent_->process().dead) agent_ = &Agent::start(*this);
}

}  // namespace caravan::sim
