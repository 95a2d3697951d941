#pragma once

#include <atomic>
#include <cstdint>

#include "base/fixed_string.h"
#include "base/ids.h"
#include "base/random.h"

namespace caravan {

// Where a copy of a VM stands. With the marks in Metadata it makes up the copy's state, and only
// copy_state.h changes those. Each change is written before anything is done that depends on it.
enum class Standing : uint32_t {
  kCreating,  // Not yet a VM that anybody was told of.
  kResident,  // This host's, and the only copy that can run. It may be in the middle of a copy.
  kLent,      // Handed over. It must not run until the migration has aborted and the lease ended.
  kArriving,  // Another host's. It runs only on loan.
  kInDoubt,   // Arrived whole, with leave to commit. Only etcd can say whose it is.
  kGone,      // Deleted, or moved away. Its page table means nothing any more.
  kSaved,     // A file may have it as it is, so it must not run until that is settled.
};

// What the agent keeps with a guest, so that its successor can carry on if it is killed.
struct Metadata {
  FixedString<kMaxNameBytes> name;
  VmId id;
  // While it is kArriving or kInDoubt, the one that it will have after the commit.
  Epoch epoch;

  std::atomic<bool> paused;
  uint8_t padding;
  // While it has leave: at which attempt. A forger could change that if it were read from etcd.
  std::atomic<uint16_t> attempt;
  std::atomic<Standing> standing;
  FixedString<kMaxNameBytes> migration;

  // While it is kLent or kInDoubt: this host has seen the commit, whatever etcd may say later.
  std::atomic<bool> committed;
  // And its round is over, and has left this copy in quarantine.
  std::atomic<bool> quarantined;
  // While it is kLent: no leave has been given for this loan, and no later agent has put it to
  // etcd.
  std::atomic<bool> before_leave;
  // While it is kLent: the destination's copy has died, so this one has been let run.
  std::atomic<bool> runs_ahead;
  // The `route_of` that migration, so that no forged record can give it another peer. It is 0 if
  // the migration began before hosts signed what they write in etcd.
  std::atomic<uint32_t> route;
};

static_assert(sizeof(Metadata) == 160, "what follows it must stay where an earlier agent put it");

// More of the same, for which Metadata has no room. An earlier agent leaves it as zeros.
struct Provenance {
  static constexpr size_t kSecretBytes = 32;

  // It is chosen when the VM is made, and goes with it. So only a host that has been offered the VM
  // can prove that it may have a copy. It is empty without certificates.
  FixedString<kSecretBytes> secret;
  int64_t padding;
  FixedString<kMaxNameBytes> more_padding;
  FixedString<kMaxNameBytes> last_padding;
  // What it, or the VM that it is a clone of, was made from, so that a lost VM can be made anew.
  FixedString<kMaxNameBytes> template_name;
};

inline uint32_t route_of(const std::string& source, const std::string& destination) {
  return static_cast<uint32_t>(hash_text(source + ' ' + destination)) | 1;
}

}  // namespace caravan
