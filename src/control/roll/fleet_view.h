#pragma once

// What a roll's runner knows of the fleet. It is only for planning, since each move is
// checked again. One thread uses it.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/roll/roll.h"

namespace caravan {

class FleetView {
 public:
  explicit FleetView(const Client& client) : client_(client) {}

  // Reads again whatever is due.
  Status refresh(const api::Roll& roll);
  void doubt_rules() { next_rules_ = {}; }
  // From the host's own agent, after a task that may have changed its VMs.
  void note_seen(const api::Host& host);
  void survey(const std::vector<std::string>& names);

  Fleet fleet;
  RuleMap rules;
  Surveys surveys;
  std::set<std::string> deleted;  // Hosts of the roll that the fleet no longer has.

 private:
  Status refresh_hosts(const api::Roll& roll);
  void forget_stale_surveys();

  struct Size {
    uint32_t vms;
    uint64_t frames;
  };

  const Client& client_;
  Instant next_hosts_{};
  Instant next_rules_{};
  std::map<std::string, Instant> seen_until_;
  std::map<std::string, Size> when_surveyed_;
};

}  // namespace caravan
