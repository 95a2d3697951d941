#pragma once

#include <functional>
#include <map>
#include <string>

#include "sim/move.h"

namespace caravan::sim {

struct World;

// Checks P9: whatever the source, the destination or the registry says of a migration is true.
//
// What is true changes only with a write to etcd, and the oracle calls `inspect` on both sides of
// each. So a false report is found even if the next write would have made it true. An ending is
// remembered, and must stay true after whoever reported it has gone.
class Reports {
 public:
  explicit Reports(World& world) : world_(world) {}

  // Both set a move's `ending`, once there is one.
  void inspect_agents();
  void inspect_registry();

  // The first time that anybody says so. A drain would now exit with 0.
  std::function<void(const Move&)> on_committed = [](const Move&) {};

 private:
  struct Report {
    Move* move;
    api::Migration status;
  };

  void hear(Move& move, const std::string& speaker, const api::Migration& status);
  void check(const Move& move, const std::string& speaker, const api::Migration& status);
  void end(Move& move, const api::Migration& status);

  World& world_;
  std::map<std::pair<std::string, std::string>, Report> endings_;  // By id and speaker.
};

}  // namespace caravan::sim
