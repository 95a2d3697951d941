#pragma once

#include <filesystem>

#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/storage.h"

namespace caravan::qemu {

// The folder of overlays, as an agent deals with it. Only a keeper writes to one (abi/overlay.h).
class Disks final : public Storage {
 public:
  // With an empty path, the host refuses guests that have disks.
  explicit Disks(const std::filesystem::path& folder)
      : folder_(folder.empty() ? folder : std::filesystem::absolute(folder)) {}

  const std::filesystem::path& folder() const { return folder_; }
  // For a guest that is on another host: fails unless this one sees the very same overlay.
  Status check_shared(const Boot& boot) const;

  Status create(std::string_view name, std::string_view boot,
                std::optional<std::string_view> parent) const override;
  Status check_unchanged(std::string_view boot, std::string_view state) const override;
  Status erase(VmId vm) const override;

 private:
  Result<std::filesystem::path> overlay_of(const Boot& boot) const;

  const std::filesystem::path folder_;
};

}  // namespace caravan::qemu
