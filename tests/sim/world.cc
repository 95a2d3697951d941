#include "sim/world.h"

#include <spdlog/spdlog.h>

namespace caravan::sim {

World::World(uint64_t seed, Chronicle::Options options)
    : scheduler(seed), chronicle(scheduler, std::move(options)) {
  spdlog::set_level(chronicle.tracing() ? spdlog::level::info : spdlog::level::off);
  spdlog::set_pattern("    agent: %v");
}

Machine& World::add_machine(uint32_t capacity, double clock_rate) {
  Machine& machine = machines.emplace_back(*this, machines.size() + 1, capacity, clock_rate);
  CHECK(await([&] { return machine.healthy(); }, 1min, 1ms));
  return machine;
}

bool World::await(absl::FunctionRef<bool()> done, Duration limit, Duration interval) {
  for (const Time deadline = scheduler.now() + limit; !done(); scheduler.sleep(interval)) {
    if (scheduler.now() >= deadline) return false;
  }
  return true;
}

void World::kill(Copy& copy) {
  if (!copy.alive()) return;
  chronicle.trace("{} is killed on {}", copy.name(), copy.machine().name());
  custody.copy_killed(copy);
  copy.kill();
}

void World::kill_slowly(Copy& copy, Duration exiting) {
  ++copy.exit_delays;
  kill(copy);
  scheduler.sleep(exiting);
  --copy.exit_delays;
  copy.machine().doorbell().wake_all();
}

}  // namespace caravan::sim
