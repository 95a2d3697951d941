#pragma once

#include <cstdint>
#include <vector>

#include "transfer/audit.h"
#include "transfer/group.h"
#include "transfer/parcel.h"
#include "vm/hypervisor.h"

namespace caravan {

// The source's side of a loan. It keeps each lent guest's copy up with the checkpoints that come
// back, so that an abort loses nothing that a client has seen.
class Lender {
 public:
  Lender(Hypervisor& host, const Group& group, Audit& audit)
      : host_(host), group_(group), audit_(audit), guests_(group.size()) {}

  // Sets frames aside for checkpoints to be staged in. With too few there is no loan.
  void reserve();
  // The largest checkpoint that can be staged. 0 if there is no loan.
  uint32_t checkpoint_pages() const { return checkpoint_pages_; }

  void lend(GuestIndex guest) { guests_[guest].lent = true; }
  // Applies each checkpoint whole, and lists those that were applied. It releases the lock.
  Status apply(const wire::Checkpoints& checkpoints, const Payload& payload,
               wire::Applied& applied);
  // No checkpoint is applied after this, not even one that is being copied at this moment.
  void end();
  void end(GuestIndex guest) { guests_[guest].ended = true; }
  // Whether the guest, once it is handed over, stands still until the commit.
  bool stalls(GuestIndex guest) const { return checkpoint_pages_ == 0 || guests_[guest].ended; }

  uint64_t checkpoints_applied() const { return applied_; }

 private:
  struct Guest {
    bool lent = false;
    // It has committed, or else one of its checkpoints found no frames. Then it stalls on the
    // destination until the commit, and its copy here stays the last that any client saw.
    bool ended = false;
    uint64_t last_checkpoint = 0;
  };

  struct Staged {
    GuestIndex guest;
    uint64_t number;
    CpuState cpu;
    std::vector<Notes::Redo::Page> pages;
  };

  Result<Staged> check(const wire::Checkpoints::Checkpoint& checkpoint);
  void apply_together(std::vector<Staged> checkpoints, std::span<const std::byte> bytes,
                      wire::Applied& applied);

  Hypervisor& host_;
  const Group& group_;
  Audit& audit_;
  PerGuest<Guest> guests_;
  Reservation staging_{host_.store()};
  uint32_t checkpoint_pages_ = 0;
  uint64_t applied_ = 0;
};

}  // namespace caravan
