#pragma once

// What a migration's status says of its deadline. All of these are empty if it has nothing to say.

#include <string>

#include "proto/model.pb.h"

namespace caravan {

// Such as "12 in time, 3 late".
std::string format_forecast_briefly(const api::Migration& status);
// Such as "30 s, with 12 s to go".
std::string format_deadline(const api::Migration& status);
// A line of the VMs that are in time, and one of those that are late.
std::string format_forecast(const api::Migration& status);

}  // namespace caravan
