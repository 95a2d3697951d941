#pragma once

#include <string>
#include <vector>

#include "proto/model.pb.h"

namespace caravan {

inline constexpr size_t kMostEventsAtOnce = 64;

// See api::Event.
struct Deed {
  std::string action;
  std::string what;
  std::string migration;
  std::vector<std::string> hosts;
  std::string error;
};

// It happens now. Long text is cut short, and what is not a name is left out.
api::Event event_of(const std::string& who, const Deed& deed);

}  // namespace caravan
