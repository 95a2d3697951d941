#pragma once

#include <absl/functional/function_ref.h>

#include <future>
#include <stop_token>

#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/qemu/abi/annex.h"

namespace caravan::qemu {

// Does for a guest's blocks what the Pager does for its pages. It logs and throttles writes. On
// loan it waits for blocks that are absent, and has the agent audit each before it is written.
//
// QEMU cannot stop while a request is open. So writes and flushes are then *put off*: they fail as
// on a full disk, and QEMU keeps them in the guest's state, and repeats them wherever that runs on.
//
// The last three methods are for one thread at a time, which `closing` ends.
class DiskGate {
 public:
  enum class Phase { kStopped, kRunning, kStopping };

  DiskGate(const GuestRegion& region, const Doorbell& agent, disk::Overlay& overlay);

  static bool was_put_off(const Status& status) { return absl::IsUnavailable(status); }
  void enter(Phase phase) { phase_ = phase; }

  Status read(uint64_t offset, std::span<std::byte> to, const std::stop_token& closing);
  Status write(uint64_t offset, std::span<const std::byte> from, const std::stop_token& closing);
  Status flush(const std::stop_token& closing);

 private:
  // A part of a request that the fault line can hold.
  struct Slice {
    uint64_t offset;
    size_t at;  // In the request.
    size_t bytes;
    uint32_t first_block;
    uint32_t end_block;
  };

  Status each_slice(uint64_t offset, size_t bytes,
                    absl::FunctionRef<Status(const Slice&)> visit) const;
  Status fault(const Slice& slice, Access access, const std::stop_token& closing);
  bool at_limit() const;
  Status write_slice(const Slice& slice, std::span<const std::byte> from,
                     const std::stop_token& closing);

  ControlBlock& control_;
  const Annex annex_;
  const Doorbell& agent_;
  disk::Overlay& overlay_;
  const DiskTables tables_;
  std::atomic<Phase> phase_ = Phase::kStopped;
  std::vector<std::byte> found_;
  std::future<bool> flushed_;  // It goes on while its request is put off.
};

}  // namespace caravan::qemu
