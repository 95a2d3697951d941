#pragma once

#include <atomic>
#include <cstdint>

#include "base/fixed_string.h"
#include "base/ids.h"

namespace caravan {

// Where a copy of a VM stands. Each change is written before anything is done that depends on it.
enum class Standing : uint32_t {
  kCreating,  // Not yet a VM that anybody was told of.
  kResident,  // This host's, and the only copy that can run. It may be in the middle of a copy.
  kLent,      // Handed over. It must not run until the migration has aborted and the lease ended.
  kArriving,  // Another host's. It runs only on loan.
  kInDoubt,   // Arrived whole, with leave to commit. Only etcd can say whose it is.
  kGone,      // Deleted, or moved away. Its page table means nothing any more.
};

// What the agent keeps with a guest, so that its successor can carry on if it is killed.
struct Metadata {
  FixedString<kMaxNameBytes> name;
  VmId id;
  // While it is kArriving or kInDoubt, the one that it will have after the commit.
  Epoch epoch;

  std::atomic<bool> paused;
  std::atomic<Standing> standing;
  FixedString<kMaxNameBytes> migration;

  // While it is kLent or kInDoubt: this host has seen the commit, whatever etcd may say later.
  std::atomic<bool> committed;
  // And its round is over, and has left this copy in quarantine.
  std::atomic<bool> quarantined;
  // While it is kLent: no leave has been given for this loan, and no later agent has put it to
  // etcd.
  std::atomic<bool> before_leave;
};

}  // namespace caravan
