#pragma once

#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "transfer/group.h"
#include "transfer/parcel.h"
#include "vm/hypervisor.h"

namespace caravan {

// The destination's side of a loan. It renews the guests' lease, sends back what they write, and
// lets their replies out once the source has everything that those depend on.
//
// A reply waits for every page that is ahead of its checkpoint, so the stall is bounded by bounding
// the *debt*: pages that were written and are not acknowledged yet. All guests draw on one credit
// line, and each may owe a fixed part of what is left of it. That is how a switch shares its buffer
// among ports: a lone writer may take much, and many writers get equal shares.
class Borrower {
 public:
  Borrower(Hypervisor& host, const Group& group, Duration max_stall, uint64_t audit_seed)
      : host_(host),
        group_(group),
        max_stall_(max_stall),
        audit_seed_(audit_seed),
        guests_(group.size()) {}

  // Sets up a guest that is about to run on loan. With `checkpoint_pages` 0, it may not.
  void borrow(GuestIndex guest, uint32_t checkpoint_pages);
  void renew(Instant lease_end, Duration round_trip);
  // What the way here carries, from which the way back is guessed.
  void assume_rate(double pages_per_s);

  // Puts the guest in line for a checkpoint if it needs one. Returns whether `pack` has work.
  bool review(GuestIndex guest);
  bool review_all();
  // Takes the checkpoints that are due. It releases the lock for the copy.
  Result<bool> pack(Parcel& parcel);
  Status acknowledge(const wire::Applied& applied);

  uint32_t guests_slowed() const { return slowed_; }

  // The guest's loan is over. It keeps the limits that it has, for the caller to lift.
  void end(GuestIndex guest);
  // The longest that any of its replies has waited for an acknowledgement.
  Duration longest_hold(GuestIndex guest) const;

 private:
  struct Unacknowledged {
    uint64_t number;
    uint64_t pages_dirtied;
    Instant due_at;
    bool holds_reply;
  };

  struct Guest {
    bool lent = false;
    std::optional<Instant> due_at;  // While it is in line.
    std::unique_ptr<Vm::Stop> stop;
    std::deque<Unacknowledged> sent;
    // The guest's count of pages dirtied, at its last checkpoint and at the last acknowledged one.
    uint64_t dirtied_at_checkpoint = 0;
    uint64_t dirtied_at_acknowledgement = 0;
    uint64_t steps_at_checkpoint = 0;
    Instant checkpointed_at{};
    Duration longest_hold{};
  };

  bool needs_checkpoint(GuestIndex guest) const;
  void set_polled(bool polled);
  Status take(GuestIndex guest, wire::Checkpoints::Checkpoint& checkpoint, Pins& frames);
  void adapt(Duration wait_in_line);
  void share_credit();

  Hypervisor& host_;
  const Group& group_;
  const Duration max_stall_;
  const uint64_t audit_seed_;
  PerGuest<Guest> guests_;
  std::vector<GuestIndex> lent_;
  std::list<GuestIndex> line_;

  Instant lease_end_{};
  Duration round_trip_{};
  uint32_t checkpoint_pages_ = 0;
  double credit_pages_ = 0;
  double least_credit_pages_ = 0;
  uint32_t slowed_ = 0;
  Instant adapted_at_{};
  Duration shortest_wait_ = Duration::max();  // In line, since then.
};

}  // namespace caravan
