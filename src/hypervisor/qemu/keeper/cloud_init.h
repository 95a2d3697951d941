#pragma once

// The first boot of a cloud image.

#include <filesystem>
#include <string>

#include "hypervisor/qemu/keeper/guest_agent.h"

namespace caravan::qemu {

// Fills a folder with the seed of cloud-init's NoCloud source. `user_data` is a file, or empty.
Status write_seed(const std::filesystem::path& folder, const std::filesystem::path& user_data);

// Waits until cloud-init is done, and keeps it from running at later boots, which have no seed.
Status finish_cloud_init(GuestAgent& agent);

}  // namespace caravan::qemu
