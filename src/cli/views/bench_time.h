#pragma once

// The part of the benchmark's report that says where the time went.

#include <string>

#include "base/json/json.h"
#include "lab/bench/time_table.h"

namespace caravan {

Json time_json(const TimeTable& table);
std::string time_text(const TimeTable& table, const api::Migration& status);

}  // namespace caravan
