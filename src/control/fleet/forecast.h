#pragma once

#include "base/clock.h"
#include "control/fleet/roll.h"

namespace caravan {

// Plays a new roll through, with its own state machine, on a model of the fleet. In the model a
// drain takes what the link needs for the host's published figures, and nothing fails.
api::RollForecast forecast(api::Roll roll, Fleet fleet, RuleMap rules, Duration service_time);
// The same for what is left of a roll that is stored, once it is taken over and goes on. `lodgings`
// says where the VMs of each host that has lodgers are now.
api::RollForecast forecast_rest(api::Roll roll, Fleet fleet, RuleMap rules, Duration service_time,
                                const std::map<std::string, std::string>& lodgings, int64_t now_ms);

// The rate at which a drain is taken to move frames, since no link is measured beforehand.
double assumed_bits_per_s(const api::MigrationOptions& options);

}  // namespace caravan
