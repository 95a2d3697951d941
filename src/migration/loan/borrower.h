#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "migration/brake.h"
#include "migration/importer.h"
#include "migration/loan/pulse.h"
#include "migration/loan/rota.h"
#include "migration/loan/waits.h"
#include "migration/participant.h"
#include "migration/policy/credit.h"
#include "migration/transfer/page_readers.h"
#include "migration/transfer/states.h"

namespace caravan {

// The destination's side of the loans. It gives the guests their clients' requests, and takes
// checkpoints of what they write and reply. The Credit says how far they may write ahead of the
// source's receipts.
class Borrower {
 public:
  Borrower(Participant& destination, const Importer& importer);

  // The source measures the way back. It says what it has found, and may ask for padding.
  void hear(const wire::Heartbeat& heartbeat);
  // On every tick.
  void tick(wire::Heartbeat& heartbeat);
  // With each handover: the largest checkpoint that the source can stage.
  void set_limit(uint32_t checkpoint_pages);
  bool can_borrow() const;
  // These set up a guest that is about to run on loan. `replies` is as in RequestQueue::borrow.
  void expect(GuestIndex guest, Excerpt replies) { guests_[guest].start = std::move(replies); }
  void borrow(GuestIndex guest, uint32_t loan);
  Status take_requests(const wire::Excerpts& requests);
  // Of the guests that have become residents, as far as they are known. It goes on by itself.
  void send_last_replies();
  // Those that have been sent, for as long as a client may wait for them. A link can lose them.
  std::vector<wire::Excerpts> recent_last_replies() const;

  // Puts the guest in line for a checkpoint if it needs one.
  void review(GuestIndex guest);
  // Takes the checkpoints that are due, or else pads. It releases the lock for the copy.
  bool pack(Message& message);
  // The guest's next checkpoint is due at once, and either is its last, or has in it all that has
  // had no receipt.
  void take_last(GuestIndex guest);
  void repeat(GuestIndex guest);
  // The source has applied this checkpoint. Share the credit anew after a batch.
  void note_receipt(GuestIndex guest, uint64_t number);
  void share_credit();

  uint32_t guests_slowed() const { return slowed_; }

  // What a loan costs a guest: how long it has been paused for a checkpoint, on average.
  Duration checkpoint_pause() const { return pauses_ == 0 ? Duration() : paused_for_ / pauses_; }

  // The guest's loan is over. It keeps the limits that it has, for the caller to lift.
  void end(GuestIndex guest);
  // The same, for one that has been told to pause, and will be rolled back.
  void abandon(GuestIndex guest);
  // Drops what the paused guest has done since its last receipt, apart from the pages' bytes.
  void roll_back(GuestIndex guest);
  // The pages in which it then differs from the source's copy, or may.
  const std::vector<PageNumber>& rolled_back(GuestIndex guest) const {
    return guests_[guest].rolled_back;
  }

  // Since when its oldest checkpoint has waited for a receipt, if any does.
  std::optional<Instant> waiting_since(GuestIndex guest) const;
  Duration max_stall() const { return max_stall_; }

  // The guests' stops, which are timed with or without a loan.
  void note_handover(GuestIndex guest, uint32_t loan);
  void note_lease(GuestIndex guest, Instant until);
  void note_stop(GuestIndex guest);
  void note_death(GuestIndex guest);
  void note_residence(GuestIndex guest);
  void note_departure(GuestIndex guest);
  void tell_waits(GuestIndex guest, wire::Waits& waits);
  void retell_waits(GuestIndex guest) { guests_[guest].waits.retell(); }

  // On every tick, for a guest that has been handed over.
  void check_life(GuestIndex guest, Instant now);
  Pulse& pulse(GuestIndex guest) { return guests_[guest].pulse; }
  const Pulse& pulse(GuestIndex guest) const { return guests_[guest].pulse; }

 private:
  struct Unacknowledged {
    uint64_t number;
    // What the guest did since the one before, and no more. A repeat is checked by these.
    std::vector<PageNumber> written;
    std::optional<Checkpoint::Reads> reads;
    uint64_t pages_dirtied;
    uint64_t replied;
    Instant due_at;
    std::vector<uint64_t> hashes;  // Of the pages that were written, as they were sent.
  };

  struct Guest {
    uint32_t loan = 0;  // While it is lent.
    bool last = false;
    bool repeat = false;
    std::optional<Instant> due_at;  // While it is in line.
    Instant turn_at{};
    std::unique_ptr<Vm::Stop> stop;
    Instant stop_asked_at = kNever;  // Until its pages have been copied.
    uint64_t checkpoints_taken = 0;
    std::deque<Unacknowledged> sent;
    // The guest's count of pages dirtied, at its last checkpoint and at the last acknowledged one.
    uint64_t dirtied_at_checkpoint = 0;
    uint64_t dirtied_at_acknowledgement = 0;
    // The same of its stream of replies.
    uint64_t replied_at_checkpoint = 0;
    uint64_t replied_at_acknowledgement = 0;
    Excerpt start;
    StatePacker states;
    uint64_t debt = 0;    // Its part of `debt_`.
    bool slowed = false;  // And of `slowed_`.
    uint64_t steps_at_checkpoint = 0;
    Instant checkpointed_at{};
    std::vector<PageNumber> rolled_back;
    Brake brake;

    Pulse pulse;
    Waits waits;
    Instant runs_until{};
    bool alive = true;
  };

  bool pack_checkpoints(Message& message);
  bool pack_padding(Message& message);
  void queue_if_due(GuestIndex guest, Instant now);
  bool needs_checkpoint(GuestIndex guest, Instant now) const;
  void end_pause(GuestIndex guest);
  void watch_stops(GuestIndex guest) { watch_stops(guest, destination_.now()); }
  void watch_stops(GuestIndex guest, Instant now);
  bool lends_few() const;
  void poll();
  void begin_polling(const std::vector<GuestIndex>& just_sent);
  void count_debt(Guest& state, uint64_t debt, bool slowed);
  std::vector<PageNumber> with_unacknowledged(GuestIndex guest,
                                              std::vector<PageNumber> pages) const;
  void describe_parts(GuestIndex guest, wire::Checkpoints::Checkpoint& checkpoint) const;
  void void_noise(wire::Checkpoints& checkpoints, const PageReaders& pages);
  void keep_hashes(const wire::Checkpoints& checkpoints, std::span<const uint64_t> hashes);
  Status take(GuestIndex guest, wire::Checkpoints::Checkpoint& checkpoint, PageReaders& pages);

  Participant& destination_;
  const Importer& importer_;
  Hypervisor& host_ = destination_.host();
  const Group& group_ = destination_.group();
  Duration max_stall_;
  const uint64_t audit_seed_;
  PerGuest<Guest> guests_;
  std::vector<GuestIndex> lent_;
  std::set<std::pair<Instant, GuestIndex>> line_;  // By `turn_at`.
  Rota rota_;
  std::vector<GuestIndex> polled_;  // They need not ring, since the lane is about to look at them.
  std::vector<GuestIndex> to_credit_;    // Lent or acknowledged since the credit was last shared.
  std::map<GuestIndex, uint32_t> kept_;  // With their loans, until their last replies are sent.
  std::deque<std::pair<Instant, wire::Excerpts>> last_replies_;  // With when they were.

  uint32_t padding_asked_ = 0;
  uint32_t padding_left_ = 0;
  bool idle_ = true;       // The lane has room, and nothing to fill it with.
  bool has_idled_ = true;  // Since the last tick.
  uint32_t checkpoint_pages_ = 0;
  policy::Credit credit_{max_stall_};
  uint64_t debt_ = 0;  // As of the last look at each guest.
  uint32_t slowed_ = 0;
  Duration paused_for_{};
  int64_t pauses_ = 0;
};

}  // namespace caravan
