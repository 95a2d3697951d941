#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "proto/model.pb.h"

namespace caravan {

// How a drain with a deadline stands.
struct DeadlineStatus {
  // In the order of their starts. A VM that one has left behind may be in a later one.
  std::vector<api::Migration> migrations;
  // The VMs that have no place, the lowest priority first, and why.
  std::vector<std::pair<std::string, std::string>> refused;

  // All of it as one migration. That is committed only if every VM has moved, and refused only if
  // none has. It has an id if one migration tells the whole story. There must be at least one.
  api::Migration as_one() const;
};

bool has_forecast(const api::Migration& status);

// A source's next agent knows neither the deadline nor when a VM moved, so a watcher remembers.
class TimelyMoves {
 public:
  // For each status of one migration. It fills in a forecast that has been lost.
  void follow(api::Migration& status, double seconds_to_deadline);

 private:
  std::set<std::string> vms_;
};

}  // namespace caravan
