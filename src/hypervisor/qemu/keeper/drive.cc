#include "hypervisor/qemu/keeper/drive.h"

#include <unistd.h>

#include <iostream>

namespace caravan::qemu {

bool Drive::has_base(const DriveBay& bay) {
  std::error_code ignored;
  return exists(std::filesystem::path(bay.folder.str()) / disk::kBaseFile, ignored);
}

Result<std::unique_ptr<Drive>> Drive::open(const GuestRegion& region, const Doorbell& agent,
                                           const Boot& boot) {
  const Annex annex(region);
  DriveBay& bay = annex->drive;
  if (!has_base(bay)) return invalid("the base of its disk is missing from {}", bay.folder.str());
  ASSIGN_OR_RETURN(disk::MovingDisk files,
                   disk::MovingDisk::open(bay.folder.str(), boot.disk_pages, boot.disk_mark,
                                          bay.disk, annex.disk_tables(boot.disk_pages).own));
  RETURN_IF_ERROR(files.overlay().claim());
  // A log that is in use goes with the guest's memory, and is left to `resume`.
  if (!bay.disk.logging) RETURN_IF_ERROR(files.recover());
  bay.inode = files.overlay().inode();
  return std::make_unique<Drive>(region, agent, std::move(files));
}

Drive::~Drive() {
  const MutexLock lock(disk_.mutex);
  disk_.overlay.flush().IgnoreError();  // The guest was promised none of these writes.
}

Status Drive::resume() {
  const std::filesystem::path folder = bay_.folder.str();
  if (::unlink((folder / disk::kStampFile).c_str()) == 0) {
    RETURN_IF_ERROR(disk::make_durable(folder));
  } else if (errno != ENOENT) {
    return os_error("cannot write in {}", folder.string());
  }
  RETURN_IF_ERROR(files_.end_log());
  enter(DiskGate::Phase::kRunning);
  return ok();
}

Status Drive::check_room() const {
  if (!disk_.was_full) return ok();
  return error(Code::kResourceExhausted, "the host's state folder has no space left for its disk");
}

bool Drive::has_room() {
  constexpr uint64_t kWorthTrying = 4 * kMiB;
  std::error_code ignored;
  return files_.overlay().has_a_name() &&
         std::filesystem::space(bay_.folder.str(), ignored).available >= kWorthTrying;
}

// The guest's own overlay is the only one that has all its writes, wherever that is by now.
void Drive::follow_folder() {
  if (bay_.provisional || !bay_.reinserted.exchange(false)) return;
  const std::filesystem::path folder = bay_.folder.str();
  if (files_.overlay().is_in(folder)) return;
  const MutexLock lock(disk_.mutex);
  if (const Status copied = files_.copy_back_to(folder); !copied.ok())
    std::cerr << fmt::format("A VM's disk is not in its folder: {}\n", message_of(copied));
  bay_.inode = files_.overlay().inode();
}

Status Drive::tend(Qemu& qemu, Instant now) {
  using enum GuestDisk::Trouble;
  follow_folder();
  // A guest that is still booting does not hear it.
  if (now < bay_.button_until.load() && now >= press_at_) {
    press_at_ = now + 2s;
    RETURN_IF_ERROR(qemu.call("system_powerdown").status());
  }
  if (now < look_at_) return ok();
  look_at_ = now + 250ms;

  // QEMU stops the guest by itself at a write that finds no space, and repeats that at `cont`.
  bool waits = false;
  if (disk_.was_full) {
    ASSIGN_OR_RETURN(const Qemu::Json state, qemu.call("query-status"));
    waits = state.flatten()["/status"] == "io-error";
  }
  bay_.trouble = disk_.failed ? kFailed : waits ? kFull : kNone;
  return waits && has_room() ? qemu.call("cont").status() : ok();
}

}  // namespace caravan::qemu
