#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/file.h"
#include "base/status.h"
#include "hypervisor/process/abi/client_queue.h"
#include "hypervisor/process/abi/control_block.h"
#include "hypervisor/process/abi/dirty_log.h"
#include "hypervisor/process/abi/page_table.h"
#include "hypervisor/process/abi/read_set.h"

namespace caravan {

// The descriptors that a guest process starts with. It keeps all of them open under these numbers
// until it retires, because that is where a restarted agent finds them.
enum GuestFd : int {
  kFramesFd = 3,
  kLedgerFd,
  kRegionFd,
  kGuestDoorbellFd,  // The agent rings; the guest listens.
  kAgentDoorbellFd,  // The guest rings; the agent listens.
  kListenerFd,       // The client port, already listening.
  kAgentProcessFd,   // A pidfd of the agent that started it.
  kClaimFd,          // Its share in the host's claim, which it only keeps open.
};

// The shared memory of one guest:
//
//   | control block | agent's area | dirty log | read set | page table | queue | annex |
//
// What is in the annex, if there is one, depends on the kind of guest.
class GuestRegion {
 public:
  static constexpr size_t kAgentAreaBytes = 64 * 1024;

  // Every page starts on the zero frame, and the gate starts closed.
  static Result<GuestRegion> create(uint32_t pages, std::string_view boot, size_t annex_bytes = 0);
  static Result<GuestRegion> map(Fd file);

  int fd() const { return file_.fd(); }
  uint32_t pages() const { return pages_; }
  ControlBlock& control() const { return *file_.at<ControlBlock>(0); }
  std::string_view boot() const;
  DirtyLog dirty_log() const;
  ReadSet read_set() const;
  PageTable page_table() const;
  ClientQueue* queue() const;  // Null in a region that an earlier release made.
  // What the agent must remember even if it is killed. It starts as zeros; the guest ignores it.
  std::span<std::byte, kAgentAreaBytes> agent_area() const;
  std::span<std::byte> annex() const;

 private:
  GuestRegion(SharedFile file, uint32_t pages) : file_(std::move(file)), pages_(pages) {}

  SharedFile file_;
  uint32_t pages_;
};

}  // namespace caravan
