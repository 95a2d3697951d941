#pragma once

#include <memory>

#include "hypervisor/qemu/abi/drive_bay.h"
#include "hypervisor/qemu/keeper/ethernet.h"
#include "hypervisor/qemu/keeper/qemu.h"

namespace caravan::qemu {

// What a keeper does for a guest that has a disk.
class Drive {
 public:
  static bool has_base(const DriveBay& bay);
  static Result<std::unique_ptr<Drive>> open(const GuestRegion& region, const Doorbell& agent,
                                             const Boot& boot);
  Drive(const GuestRegion& region, const Doorbell& agent, disk::MovingDisk files)
      : bay_(Annex(region)->drive),
        files_(std::move(files)),
        gate_(region, agent, files_.overlay()) {}
  // It must outlive every Qemu that was given its fittings.
  ~Drive();

  Fittings fittings() { return {.disk = &disk_, .mac = to_string(mac())}; }
  Mac mac() const { return mac_from(raw(bay_.id)); }

  // The guest is about to run, perhaps as its last checkpoint left it.
  Status resume();
  void enter(DiskGate::Phase phase) { gate_.enter(phase); }
  // For a guest that runs, several times a second. It presses the power button if that is wanted,
  // and lets a guest that has found the host's disk full go on once there is room.
  Status tend(Qemu& qemu, Instant now);
  // For a guest that is not yet a VM, and so is not worth waiting for.
  Status check_room() const;

 private:
  bool has_room();
  void follow_folder();

  DriveBay& bay_;
  disk::MovingDisk files_;
  DiskGate gate_;
  ServedDisk disk_{files_.overlay(), &gate_};
  Instant look_at_{};
  Instant press_at_{};
};

}  // namespace caravan::qemu
