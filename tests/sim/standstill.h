#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "sim/move.h"
#include "sim/network.h"

namespace caravan::sim {

struct World;

// Checks P10: no guest stands still for long before it has leave, the source reports its stops, and
// a migration either gets nearer its end or gives up.
//
// It goes by the guests' steps and gates, by the destination's page tables and by the wire.
class Standstill final : Tap {
 public:
  explicit Standstill(World& world);

  void patrol();
  // As a migration ends, with the last status of the agent that drove it.
  void check_report(const Move& move, const api::Migration& status);
  // The figure is left out, and P10 allows that, since the destination has not been heard.
  bool stall_is_rightly_unknown(const Move& move, const api::Migration& status);

 private:
  struct Guest {
    uint64_t steps = 0;
    Time ran_at{};                   // Or had an excuse.
    std::optional<Time> stopped_at;  // Since then, no copy of it has been free to execute.
  };
  struct Low {
    int64_t left = 0;
    Time since{};
    Duration for_making_up{};
    int64_t left_after_setback = INT64_MAX;
    Time fell_at{};
  };
  struct Watch {
    std::vector<Guest> guests;  // As the members.
    std::set<uint32_t> leaves;  // The rounds whose leave has not been declined.
    Duration longest_stop{};
    std::string stopped_longest;
    Duration reported_stop{};
    Time excused_at{};  // The source was held, or could not know. Its status may be from then.
    std::set<std::string> moved_by_word;  // That came over the link, and sooner than through etcd.

    // Progress is a page that lands for the first time, or a new low of what is left since then.
    std::set<uint32_t> shares_landed;
    std::set<std::pair<uint32_t, uint32_t>> pages_landed;
    size_t least_left = SIZE_MAX;
    Duration without_progress{};
    std::optional<Low> low;
  };

  void sent(const Crossing& crossing) override;
  void delivered(const Crossing& crossing) override;
  bool in_doubt(const Move& move, const Move::Member& member);
  void watch_all_but_the_quarantined(const Move& move, Watch& watch);
  void watch_steps(const Move& move, const Move::Member& member, Guest& guest);
  Duration watch_gates(const Move& move, const Move::Member& member, Guest& guest) const;
  void watch_lows(const Move& move, Watch& watch, Duration passed);
  void watch_progress(const Move& move, Watch& watch, Duration passed);

  World& world_;
  std::map<std::string, Watch> watches_;  // By migration.
  Time patrolled_at_{};
};

}  // namespace caravan::sim
