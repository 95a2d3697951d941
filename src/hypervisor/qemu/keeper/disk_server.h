#pragma once

#include <atomic>
#include <thread>

#include "base/mutex.h"
#include "hypervisor/qemu/keeper/disk_gate.h"

namespace caravan::qemu {

// What the servers of a guest's QEMUs, of which it has two during a fork, have in common.
struct ServedDisk {
  explicit ServedDisk(disk::Overlay& opened, DiskGate* its_gate = nullptr)
      : bytes(opened.bytes()), overlay(opened), gate(its_gate) {}

  const uint64_t bytes;
  Mutex mutex;  // Held for each request.
  disk::Overlay& overlay;
  DiskGate* const gate;  // Null for a guest that is only booted for a template.
  std::atomic<bool> was_full = false;
  std::atomic<bool> failed = false;  // At a flush.
};

// Serves a disk to one QEMU, in the plainest form of the NBD protocol. So QEMU has no file, and
// can do nothing to a disk but what the guest could. It has a thread of its own, since a file
// system that is slow must not hold up the guest's faults and network.
class DiskServer {
 public:
  // The disk must outlive it.
  DiskServer(ServedDisk& disk, Fd socket)
      : disk_(disk), socket_(std::move(socket)), thread_([this] { serve(); }) {}
  ~DiskServer();

 private:
  void serve();
  bool answer_next(std::vector<std::byte>& data);
  Status carry_out(uint32_t command, uint64_t offset, std::span<std::byte> data);
  bool send(std::span<const std::byte> bytes) const;
  bool receive(std::span<std::byte> bytes) const;

  ServedDisk& disk_;
  const Fd socket_;
  std::stop_source closing_;
  std::jthread thread_;
};

}  // namespace caravan::qemu
