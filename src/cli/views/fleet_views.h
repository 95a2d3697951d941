#pragma once

// Placements and rolls, for people to read.

#include <string>
#include <vector>

#include "control/placement/remains.h"
#include "proto/fleet.pb.h"

namespace caravan {

// The best candidates, and the split if there is one.
std::string format_details(const api::Placement& placement);
// A count of each step, and the hosts that are under way or in trouble.
std::string format_details(const api::Roll& roll);
std::string format_details(const api::RollForecast& forecast);
std::string format_list(const std::vector<api::Roll>& rolls);
std::string format_sites(const api::Roll& roll);
// What an operator is asked to agree to.
std::string format_question(const api::Roll& roll);
// A line for each option that differs.
std::vector<std::string> format_changes(const api::RollOptions& before,
                                        const api::RollOptions& after);

// Whether `source` may be switched off after its drain, and if not, why.
std::string format_remains(const std::string& source, const Remains& remains);

}  // namespace caravan
