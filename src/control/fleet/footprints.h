#pragma once

// A host's figures count the frames of its templates whether or not a VM maps them, so its VMs may
// seem too large for a spare that they fit on. Where that could matter, the host is asked.

#include <map>
#include <string>

#include "control/client/client.h"
#include "control/fleet/roll.h"

namespace caravan {

class Footprints {
 public:
  // Surveys the hosts that have yet to be drained, and may not fit on some spare.
  void survey(const Client& client, const api::Roll& roll, const Fleet& fleet);
  bool empty() const { return surveys_.empty(); }
  // As if those hosts had neither the frames that no VM maps, nor the room that these take.
  Fleet applied_to(Fleet fleet) const;

 private:
  struct Survey {
    uint32_t vms;  // It holds for as long as the host has as many.
    Result<api::Census> group;
  };
  std::map<std::string, Survey> surveys_;
};

}  // namespace caravan
