#pragma once

#include <deque>

#include "sim/chronicle.h"
#include "sim/custody.h"
#include "sim/deadlines.h"
#include "sim/etcd.h"
#include "sim/machine.h"
#include "sim/network.h"
#include "sim/oracle.h"
#include "sim/reports.h"
#include "sim/restores.h"
#include "sim/scheduler.h"
#include "sim/standstill.h"

namespace caravan::sim {

// A cluster in one thread, watched by the oracle. All that happens in it follows from the seed.
// journal/simulation.md has the design.
struct World {
  World(uint64_t seed, Chronicle::Options options);

  // Returns once its agent serves.
  Machine& add_machine(uint32_t capacity, double clock_rate = 1);
  // Lets time pass until `done`, which is asked every `interval`. False if `limit` passed first.
  bool await(absl::FunctionRef<bool()> done, Duration limit, Duration interval = 100us);
  // As a fault.
  void kill(Copy& copy);
  // The same, and returns once the process has taken this long to exit.
  void kill_slowly(Copy& copy, Duration exiting);

  // In a calm world no thread is held up in the middle of its work. That is for measuring, since
  // hold-ups are what brings out races.
  bool calm = false;
  // Once the faults are over. The slowest link needs much of it for a whole drain.
  Duration settles_within = 2min;

  Scheduler scheduler;
  Dice& dice = scheduler.dice();
  Chronicle chronicle;
  Network network{scheduler};
  Etcd etcd{scheduler, chronicle};
  std::deque<Machine> machines;
  Oracle oracle{*this};
  Custody custody{*this};
  Reports reports{*this};
  Standstill standstill{*this};
  Deadlines deadlines{*this};
  Restores restores{*this};
};

}  // namespace caravan::sim
