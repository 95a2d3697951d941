#pragma once

#include <memory>
#include <thread>

#include "hypervisor/qemu/keeper/disk.h"

namespace caravan::qemu {

// Serves a Disk to one QEMU, in the plainest form of the NBD protocol. So QEMU has no file, and
// can do nothing to a disk but what the guest could. It has a thread of its own, since a file
// server that is slow must not hold up the guest's faults and network.
class DiskServer {
 public:
  // The disk must outlive it.
  static Result<std::unique_ptr<DiskServer>> start(Disk& disk);
  ~DiskServer();

  const Fd& far_end() const { return far_; }  // For QEMU.

 private:
  DiskServer(Disk& disk, Fd near, Fd far)
      : disk_(disk), near_(std::move(near)), far_(std::move(far)), thread_([this] { serve(); }) {}

  void serve();
  bool answer_next(std::vector<std::byte>& data);
  bool send(std::span<const std::byte> bytes) const;
  bool receive(std::span<std::byte> bytes) const;

  Disk& disk_;
  const Fd near_;
  const Fd far_;
  std::jthread thread_;
};

}  // namespace caravan::qemu
