#pragma once

#include <string>
#include <vector>

namespace caravan {

using Row = std::vector<std::string>;

// Lines up the rows' cells in columns.
std::string format_table(const std::vector<Row>& rows);

// "1 VM", "40 VMs".
std::string count_of(size_t count, const std::string& noun);

}  // namespace caravan
