#pragma once

#include <filesystem>
#include <memory>

#include "migration/save/save_folder.h"

namespace caravan {

// Its files bypass the page cache, for which a full host has no memory. The folder is made when it
// is first needed.
std::unique_ptr<SaveFolder> native_save_folder(const std::filesystem::path& path);

}  // namespace caravan
