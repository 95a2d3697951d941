#pragma once

#include <string>

#include "proto/model.pb.h"

namespace caravan {

// Its phases and its rates along one axis of time, after an empty line. Empty if it has none.
std::string format_timeline(const api::Migration::Timeline& timeline);

}  // namespace caravan
