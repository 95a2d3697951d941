#pragma once

#include <map>
#include <string>

#include "sim/life.h"
#include "sim/scheduler.h"

namespace caravan::sim {

class Machine;
struct World;

// Checks what must happen in time, and the hosts' books: P4 to P6.
//
// A deadline is a state that may last only so long. Its clock starts again whenever the promise
// has an excuse, so call `patrol` after every change of the faults. It also runs on its own.
class Deadlines {
 public:
  explicit Deadlines(World& world);

  void patrol();
  // What a host holds that no resident and no template accounts for. Empty if nothing.
  static std::string find_leftovers(Machine& machine);

 private:
  struct Watch {
    Time since;
    uint64_t last_patrol;
    uint32_t faults = 0;
  };

  void watch_lent(const Life& life);
  void watch_host(Machine& machine);
  void watch_residents(Machine& machine);
  void check_books(Machine& machine);
  // Call it on each patrol that finds `state`. The time counts from the latest of `faults`.
  bool has_lasted(const std::string& state, Duration limit, uint32_t faults = 0);

  World& world_;
  std::map<std::string, Watch> watches_;
  uint64_t patrols_ = 0;
};

}  // namespace caravan::sim
