#pragma once

// A prepared copy, as text.

#include <string>

#include "proto/model.pb.h"

namespace caravan {

std::string format_prepared(const api::Migration& status);
std::string format_prepared_details(const api::Migration& status, const std::string& start);

}  // namespace caravan
