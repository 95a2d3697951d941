#pragma once

#include <atomic>
#include <climits>

#include "base/fixed_string.h"
#include "base/ids.h"
#include "hypervisor/disk/moving_disk.h"
#include "hypervisor/guest_disk.h"
#include "hypervisor/process/abi/control_block.h"
#include "hypervisor/process/abi/dirty_log.h"

namespace caravan::qemu {

// The part of the Annex that is about a guest's disk.
struct DriveBay {
  // Written by the agent, the first four before `inserted`.
  FixedString<PATH_MAX> folder;
  FixedString<kMaxNameBytes> name;
  VmId id;     // Its MAC follows from this, and so is the same after every boot.
  bool boots;  // By its firmware, and not from a saved state.
  std::atomic<bool> inserted;
  // A new agent has given the folder again, and that may be another. The keeper clears this.
  std::atomic<bool> reinserted;
  std::atomic<bool> stays_off;
  std::atomic<Instant> button_until;
  // It is arriving, and the source's disk still has all that a client has seen.
  std::atomic<bool> provisional;
  // Where the checkpoint of that name in the Annex ends in the log.
  std::atomic<uint64_t> applying;

  // Written by the keeper.
  std::atomic<GuestDisk::Trouble> trouble;
  std::atomic<uint64_t> inode;  // Of the overlay that the guest has, or 0 if it has none yet.

  FaultLine faults;  // Of blocks.
  disk::MovingDisk::State disk;
};

// The rest, which grows with the disk.
struct DiskTables {
  disk::BlockSet own;  // They are in the overlay.
  disk::BlockSet absent;
  disk::BlockSet logged;  // A checkpoint had them, so they may be about to be `own`.
  DirtyLog dirty;
};

}  // namespace caravan::qemu
