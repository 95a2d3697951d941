#include "hypervisor/qemu/disks.h"

#include <unistd.h>

#include "hypervisor/qemu/abi/annex.h"
#include "hypervisor/qemu/abi/overlay.h"

namespace caravan::qemu {
namespace {

std::optional<Boot> if_it_has_a_disk(std::string_view text) {
  Result<Boot> boot = Boot::parse(text);
  if (!boot.ok() || boot->disk_pages == 0) return std::nullopt;
  return *std::move(boot);
}

}  // namespace

Result<std::filesystem::path> Disks::overlay_of(const Boot& boot) const {
  if (!folder_.empty()) return Overlay::path_of(folder_, boot.vm);
  return error(Code::kFailedPrecondition,
               "that guest has a disk, and this host's agent was started without --disks");
}

Status Disks::check_shared(const Boot& boot) const {
  if (boot.disk_pages == 0) return ok();
  ASSIGN_OR_RETURN(const std::filesystem::path path, overlay_of(boot));
  const Status found = Overlay::find_mark(path);
  if (found.ok()) return ok();
  return error(Code::kFailedPrecondition,
               "only the source has its disk, since --disks is not the same folder here: {}",
               message_of(found));
}

Status Disks::create(std::string_view name, std::string_view boot,
                     std::optional<std::string_view> parent) const {
  const std::optional<Boot> child = if_it_has_a_disk(boot);
  if (!child) return ok();
  ASSIGN_OR_RETURN(const std::filesystem::path path, overlay_of(*child));
  if (!parent) return Overlay::create(path, name, child->disk_pages);
  ASSIGN_OR_RETURN(const Boot origin, Boot::parse(*parent));
  ASSIGN_OR_RETURN(const Overlay overlay,
                   Overlay::hold(Overlay::path_of(folder_, origin.vm), std::nullopt));
  return overlay.copy_to(path, name);
}

Status Disks::check_unchanged(std::string_view boot, std::string_view state) const {
  const std::optional<Boot> guest = if_it_has_a_disk(boot);
  if (!guest || stamp_in(state) == Stamp::kBroken) return ok();
  ASSIGN_OR_RETURN(const std::filesystem::path path, overlay_of(*guest));
  return Overlay::hold(path, stamp_in(state)).status();
}

Status Disks::erase(VmId vm) const {
  const std::filesystem::path path = Overlay::path_of(folder_, vm);
  if (folder_.empty() || ::unlink(path.c_str()) == 0 || errno == ENOENT) return ok();
  return os_error("cannot delete {}", path.string());
}

}  // namespace caravan::qemu
