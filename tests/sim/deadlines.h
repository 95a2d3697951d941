#pragma once

#include <map>
#include <set>
#include <string>

#include "sim/move.h"
#include "sim/network.h"
#include "sim/scheduler.h"

namespace caravan::sim {

class Machine;
struct World;

// Checks what must happen in time, and the hosts' accounting of frames: P4 to P6.
//
// A deadline is a state that may last only so long. Its clock starts again whenever the promise
// has an excuse, so call `patrol` after every change of the faults. It also runs on its own.
class Deadlines final : Tap {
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

  void sent(const Crossing& crossing) override;
  void delivered(const Crossing& crossing) override;
  void watch_move(const Move& move);
  void watch_lent(const Move::Member& member, const Circuit& circuit, bool unwanted);
  void watch_ending(const Move& move);
  void watch_host(Machine& machine);
  void watch_residents(Machine& machine);
  void check_accounting(Machine& machine);
  // Call it on each patrol that finds `state`. The time counts from the latest of `faults`.
  bool has_lasted(const std::string& state, Duration limit, uint32_t faults = 0);

  World& world_;
  std::map<std::string, Watch> watches_;
  std::map<std::string, const char*> bans_on_leave_;  // By migration, with the reason.
  // Those that stand, with their rounds and attempts.
  std::set<std::tuple<std::string, uint32_t, uint32_t>> leaves_;
  std::set<std::string> relinked_;  // The migrations that have lent nobody on their newest link.
  uint64_t patrols_ = 0;
};

}  // namespace caravan::sim
