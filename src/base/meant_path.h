#pragma once

#include <filesystem>

#include "base/status.h"

namespace caravan {

// Refuses a user's path that would make a file or folder which nobody meant: "-", or a new one that
// only a shell understands.
Status check_path(const std::filesystem::path& path);

}  // namespace caravan
