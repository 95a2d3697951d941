#pragma once

#include <functional>

#include "base/clock.h"
#include "control/roll/roll.h"

namespace caravan {

// Surveys these hosts, and may correct their figures.
using Surveyor = std::function<Surveys(Fleet&, const std::vector<std::string>&)>;

// Plays a new roll through, with its own state machine, on a model of the fleet. In the model a
// move takes what the link needs for its frames, and fails only if they do not fit.
api::RollForecast forecast(const api::Roll& roll, Fleet fleet, const RuleMap& rules,
                           Duration service_time, const Surveyor& survey = {},
                           const Doublings& doublings = {});
// The same for what is left of a roll that is stored, once it is taken over and goes on. It fails
// if this machine cannot tell when the roll's window is open.
Result<api::RollForecast> forecast_rest(api::Roll roll, Fleet fleet, const RuleMap& rules,
                                        const Doublings& doublings, Duration service_time,
                                        const Surveyor& survey, int64_t now_ms);

// Whether it has hosts to service, and can service none of them.
inline bool is_futile(const api::RollForecast& plan) {
  return plan.hosts_serviced() == 0 && plan.stranded_size() + plan.skipped_size() > 0;
}

// The rate at which a drain is taken to move frames, since no link is measured beforehand.
double assumed_bits_per_s(const api::MigrationOptions& options);

}  // namespace caravan
