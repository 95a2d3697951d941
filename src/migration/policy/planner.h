#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/meters.h"
#include "migration/policy/convergence.h"
#include "migration/transfer/group.h"
#include "migration/transfer/sender.h"
#include "proto/model.pb.h"

namespace caravan {

using Mode = api::MigrationOptions::Mode;

// What the source has measured.
struct Conditions {
  double link_pages_per_s = 1;
  double return_pages_per_s = 1;
  double checkpoint_pages_per_s = 0;
  Duration round_trip{};
  bool can_lend = false;
  bool loan_strained = false;  // Lent guests keep being slowed: the way back is full.
};

// The policy: what to send next, when to hand guests over, and when to slow them. Nothing here can
// break a promise. It only decides how long a migration takes, and how much the guests notice.
//
// A page is sent twice only if it is written between its copy and its guest's handover. So guests
// go in *waves*. A wave's pages are copied, coldest first; its guests are handed over; and what
// they still lack is pushed, hottest first. The modes differ in how they cut the waves:
//
//   precopy    one wave, handed over once it has converged
//   postcopy   one wave, handed over at once
//   relay      a wave for each guest, so that only one guest at a time has writes to resend; then
//              one last wave of the guests whose writes the way back could not carry
//   auto       precopy while the guests write too little for it to matter, and otherwise relay
class Planner {
 public:
  Planner(const api::MigrationOptions& options, Duration max_stall, const Group& group,
          Sender& sender);

  // Call after each harvest.
  void update(const Conditions& conditions, Instant now);
  void fill(Sender::Batch& batch);
  // Right after a handover, the hottest pages go by the control lane, and not behind the bulk that
  // is already queued. Returns whether that was due, in which case `fill` has been waiting for it.
  bool fill_head_start(Sender::Batch& batch);
  // A guest faulted here, so the background copy should visit the neighbourhood.
  void follow(GuestIndex guest, PageNumber page) { last_fault_ = {guest, page}; }

  // The guests to hand over now. Each is named once.
  std::vector<GuestIndex> take_due();
  // A guest that was named has stopped, and its backlog is final.
  void handed_over(GuestIndex guest);
  // How many pages a second the guests on the source may add to the backlog, if there is a limit.
  std::optional<double> ration() const;

  Mode mode() const { return mode_; }
  // The guests whose wave has not begun.
  const std::vector<GuestIndex>& waiting() const { return waiting_; }
  std::string strategy() const;
  Duration time_left() const;

 private:
  using Guests = std::vector<GuestIndex>;

  struct Guest {
    RateMeter writes{10s};     // Pages a second, as checkpoints would carry them.
    RateMeter resends{300ms};  // Of those, the ones that add to the backlog.
  };

  void choose_mode();
  void form_wave();
  void dissolve_wave();
  Guests lendable(const Guests& guests) const;
  bool wave_is_ready() const;
  bool copying_is_futile() const;
  double work_at_stake() const;
  void fill_with(Sender::Batch& batch, const Guests& guests, int heat) const;
  void fill_with_hot(Sender::Batch& batch) const;
  void fill_urgently(Sender::Batch& batch);

  uint64_t backlog_of(const Guests& guests) const;
  std::optional<int> coldest_heat(const Guests& guests) const;
  double rate_of(const Guests& guests, RateMeter Guest::*meter) const;
  double pages_in(Duration time) const { return conditions_.link_pages_per_s * to_seconds(time); }
  // A backlog so small that it is gone before anybody has waited for it.
  double negligible_pages() const { return pages_in(std::min<Duration>(max_stall_ / 10, 5ms)); }

  const bool automatic_;
  const bool commit_each_;
  Mode mode_;
  const Duration max_stall_;
  const Group& group_;
  Sender& sender_;
  Conditions conditions_;
  PerGuest<Guest> guests_;
  std::optional<Instant> watching_since_;
  Duration watched_{};

  // A guest passes through these in turn. It is urgent while it is lent and has a backlog.
  Guests waiting_;
  Guests wave_;
  std::deque<GuestIndex> ready_;
  Guests urgent_;

  Convergence convergence_;
  bool last_wave_ = false;
  bool head_start_due_ = false;
  std::optional<std::pair<GuestIndex, PageNumber>> last_fault_;
  bool followed_last_ = false;
};

}  // namespace caravan
