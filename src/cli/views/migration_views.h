#pragma once

// Migrations, for people to read.

#include <string>
#include <vector>

#include "proto/model.pb.h"

namespace caravan {

std::string format_list(const std::vector<api::Migration>& migrations);
std::string format_details(const api::Migration& status);

// One line, with no newline: phase, a bar if `bar_cells` is not 0, bytes, rate, time left, saving.
std::string format_progress(const api::Migration& status, size_t bar_cells);

// A few sentences on how it ended, or on how to follow it if it has not.
std::string format_outcome(const api::Migration& status);
std::string format_save(const api::Migration& status);  // The same for a leg to the disk.

}  // namespace caravan
