#pragma once

// Placements and rolls, for people to read.

#include <string>

#include "control/fleet/drain.h"
#include "proto/fleet.pb.h"

namespace caravan {

// The best candidates, and the split if there is one.
std::string format_details(const api::Placement& placement);
// A count of each step, and the hosts that are under way or in trouble.
std::string format_details(const api::Roll& roll);
std::string format_details(const api::RollForecast& forecast);

// Whether `source` may be switched off after its drain, and if not, why.
std::string format_remains(const std::string& source, const Remains& remains);

}  // namespace caravan
