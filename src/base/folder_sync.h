#pragma once

#include <filesystem>

#include "base/status.h"

namespace caravan {

// Makes a name that has been made, changed or removed outlive a power cut.
Status sync_folder_of(const std::filesystem::path& name);

}  // namespace caravan
