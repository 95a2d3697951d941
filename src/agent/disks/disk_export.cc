#include "agent/disks/disk_export.h"

#include <absl/cleanup/cleanup.h>

#include "agent/disks/vm_disks.h"
#include "agent/vms/vms.h"
#include "hypervisor/disk/image.h"

namespace caravan {

Status export_disk(Host& host, const std::string& name,
                   const std::function<bool(const api::DiskChunk&)>& write) {
  host.disks->tend();  // So that one which has just powered off has no guest left.
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host.idle(name));
  if (vm->disk() == nullptr) return invalid("VM {} has no disk", name);
  const bool off = !vm->alive();
  if (!off && !(vm->paused() && vm->stopped())) {
    return error(Code::kFailedPrecondition,
                 "VM {0} is writing its disk; run `caravan vm stop {0}` or `caravan vm pause {0}` "
                 "first",
                 name);
  }
  const std::filesystem::path folder = host.disks->folder_of(vm->metadata().id).path();
  if (off) RETURN_IF_ERROR(vm->disk()->insert(folder));
  vm->activity = Activity::kDumping;
  const absl::Cleanup done = [&] { vm->activity = Activity::kNone; };

  const auto send = [&]() -> Status {
    if (off) RETURN_IF_ERROR(vm->disk()->recover());
    RETURN_IF_ERROR(vm->disk()->flush());
    return disk::read_image(folder, [&](const disk::Chunk& chunk) {
      api::DiskChunk message;
      message.set_offset(chunk.offset);
      message.set_data(chunk.data);
      return check_written(write(message));
    });
  };
  Status sent;
  host.lock.unlocked([&] { sent = send(); });
  return sent;
}

}  // namespace caravan
