#pragma once

// The files that a user gives to `caravan template create --qemu --disk`.

#include <filesystem>
#include <string>

#include "base/file.h"

namespace caravan {

// By this path a program that we start can open one of our descriptors.
std::string shared_path_of(const Fd& file);

// Copies a qcow2 or raw image into a raw one, which has no name and takes its space in `folder`.
// An image that names other files is refused, and so is one that a BIOS cannot boot.
Result<Fd> unpack_image(const std::filesystem::path& image, const std::filesystem::path& folder);

// As cloud-init needs it, however an editor has saved it. It would pass over what is refused here.
Result<std::string> read_user_data(const std::filesystem::path& path);

}  // namespace caravan
