#pragma once

#include <string>

#include "proto/model.pb.h"

namespace caravan {

// A sentence that says what most of a migration's time has gone on, by its timeline and its
// figures. It is empty for one that has lasted under a second.
std::string cause_of_length(const api::Migration& status);

}  // namespace caravan
