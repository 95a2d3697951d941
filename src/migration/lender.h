#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "transfer/audit.h"
#include "transfer/group.h"
#include "transfer/mismatch.h"
#include "transfer/parcel.h"
#include "vm/hypervisor.h"

namespace caravan {

// The source's side of a loan. It keeps each lent guest's copy up with the checkpoints that come
// back, so that an abort loses nothing that a client has seen.
//
// A checkpoint is applied only if the guest found, in every page that it used, what this copy holds
// there. So damage to the destination's memory does not spread here, and its replies stay held.
class Lender {
 public:
  Lender(Hypervisor& host, const Group& group, Audit& audit)
      : host_(host), group_(group), audit_(audit), guests_(group.size()) {}

  // Sets frames aside for checkpoints to be staged in. With too few there is no loan.
  void reserve();
  // The largest checkpoint that can be staged. 0 if there is no loan.
  uint32_t checkpoint_pages() const { return checkpoint_pages_; }

  void lend(GuestIndex guest) { guests_[guest].lent = true; }
  struct Receipt {
    wire::Applied applied;
    std::vector<Mismatch> refused;
  };
  // Applies each checkpoint whole, or not at all. It releases the lock.
  Result<Receipt> apply(const wire::Checkpoints& checkpoints, const Payload& payload);
  // No checkpoint is applied after this, not even one that is being copied at this moment.
  void end();
  void end(GuestIndex guest) { guests_[guest].ended = true; }
  // Whether the guest, once it is handed over, stands still until the commit.
  bool stalls(GuestIndex guest) const { return checkpoint_pages_ == 0 || guests_[guest].ended; }

  uint64_t checkpoints_applied() const { return applied_; }

 private:
  struct Guest {
    bool lent = false;
    // It has committed, or else one of its checkpoints was refused or found no frames. Then it
    // stalls on the destination until the end, and its copy here stays the last that any client
    // saw.
    bool ended = false;
    uint64_t last_checkpoint = 0;
  };

  struct Staged {
    GuestIndex guest;
    uint64_t number;
    CpuState cpu;
    std::span<const uint32_t> read;
    Digest found;  // In the pages that were read, by the guest.
    Digest held;   // In the same pages, here.
    std::vector<Notes::Redo::Page> pages;
  };

  Result<Staged> check(const wire::Checkpoints::Checkpoint& checkpoint);
  void apply_together(std::vector<Staged> checkpoints, std::span<const std::byte> bytes,
                      Receipt& receipt);
  // Copies the written pages into `frames`, and works out each `held`. It releases the lock.
  void stage(std::span<Staged> checkpoints, const Pins& frames, std::span<const std::byte> bytes);

  Hypervisor& host_;
  const Group& group_;
  Audit& audit_;
  PerGuest<Guest> guests_;
  Reservation staging_{host_.store()};
  uint32_t checkpoint_pages_ = 0;
  uint64_t applied_ = 0;
};

}  // namespace caravan
