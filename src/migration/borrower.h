#pragma once

#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "migration/participant.h"
#include "migration/policy/credit.h"
#include "migration/transfer/page_readers.h"

namespace caravan {

// The destination's side of the loans. It takes checkpoints of what the guests write, and lets
// their replies out when the protocol says that the source has them.
// The Credit says how far they may write ahead of that.
class Borrower {
 public:
  Borrower(Participant& destination, const wire::Offer& offer);

  // TCP takes several round trips to gather speed, and the first lent guest would stall through
  // them. So on a long path the way back carries padding at first, unless a guest needs it sooner.
  void warm_up();
  // With each handover: the largest checkpoint that the source can stage, and what the way here
  // carries, from which the way back is guessed.
  void set_limits(uint32_t checkpoint_pages, double pages_per_s);
  bool can_borrow() const;
  // Sets up a guest that is about to run on loan.
  void borrow(GuestIndex guest);

  // Puts the guest in line for a checkpoint if it needs one.
  void review(GuestIndex guest);
  void review_all();
  // Takes the checkpoints that are due. It releases the lock for the copy.
  bool pack(Message& message);
  // The source has applied the guest's oldest checkpoint. Share the credit anew after a batch.
  void release(GuestIndex guest);
  void share_credit();

  uint32_t guests_slowed() const { return slowed_; }

  // What a loan costs a guest: how long it has been paused for a checkpoint, on average.
  Duration checkpoint_pause() const { return pauses_ == 0 ? Duration() : paused_for_ / pauses_; }

  // The guest's loan is over. It keeps the limits that it has, for the caller to lift.
  void end(GuestIndex guest);
  // The longest that any of its replies has waited for an acknowledgement.
  Duration longest_hold(GuestIndex guest) const;

 private:
  struct Unacknowledged {
    uint64_t pages_dirtied;
    Instant due_at;
    bool holds_reply;
  };

  struct Guest {
    bool lent = false;
    std::optional<Instant> due_at;  // While it is in line.
    std::unique_ptr<Vm::Stop> stop;
    Instant stop_asked_at{};
    uint64_t checkpoints_taken = 0;
    std::deque<Unacknowledged> sent;
    // The guest's count of pages dirtied, at its last checkpoint and at the last acknowledged one.
    uint64_t dirtied_at_checkpoint = 0;
    uint64_t dirtied_at_acknowledgement = 0;
    uint64_t steps_at_checkpoint = 0;
    Instant checkpointed_at{};
    Duration longest_hold{};
  };

  void queue_if_due(GuestIndex guest);
  bool needs_checkpoint(GuestIndex guest) const;
  void set_polled(bool polled);
  Status take(GuestIndex guest, wire::Checkpoints::Checkpoint& checkpoint, PageReaders& pages);

  Participant& destination_;
  Hypervisor& host_ = destination_.host();
  const Group& group_ = destination_.group();
  const uint64_t bandwidth_bits_per_s_;
  const Duration max_stall_;
  const uint64_t audit_seed_;
  PerGuest<Guest> guests_;
  std::vector<GuestIndex> lent_;
  std::list<GuestIndex> line_;

  Instant warm_up_until_{};
  uint32_t checkpoint_pages_ = 0;
  std::optional<policy::Credit> credit_;  // From the first handover on.
  uint32_t slowed_ = 0;
  Duration paused_for_{};
  int64_t pauses_ = 0;
};

}  // namespace caravan
