#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "migration/policy/convergence.h"
#include "migration/policy/page_order.h"
#include "migration/policy/situation.h"
#include "proto/model.pb.h"

namespace caravan::policy {

using Mode = api::MigrationOptions::Mode;

// What the hosts and the way back allow, from the worst to the best.
enum class Loans {
  kNone,     // There are no frames for checkpoints, or no lease covers the path.
  kStarved,  // The way back could not even carry what replies wait for.
  kBrief,    // Only for the audit and the commit.
  kLong,
};
Loans loans(const Situation& now);

// As many of these guests as the way back has room for, the lightest first.
Guests lendable(const Situation& now, const Guests& guests);

// The lent guests that it has no room for, the heaviest first.
Guests excess(const Situation& now);

// The share of their work that lent guests would lose if this wave were handed over now: until its
// last page has come, they would all write only what the way back carries.
double work_at_stake(const Situation& now, const Guests& wave);

// How long these guests would stand still if they were handed over now without a loan.
Duration stop_time(const Situation& now, const Guests& guests);

// Decides which guests are copied next, when they are handed over, and when they are slowed.
// Nothing here can break a promise. It only decides how long a migration takes, and how much the
// guests notice.
//
// A page is sent twice only if it is written between its copy and its guest's handover. So guests
// go in *waves*. A wave's pages are copied, coldest first; its guests are handed over; and what
// they still lack is pushed, hottest first. The modes differ in how they cut the waves:
//
//   precopy    one wave, handed over once it has converged
//   postcopy   one wave, handed over at once
//   relay      a wave for each guest, so that only one guest at a time has writes to resend; then
//              one last wave of the guests whose writes the way back could not carry
//   auto       precopy while the guests write too little for it to matter, or the way back is
//              too slow for loans, and otherwise relay
//
// Relay lends what the way back carries at present, and recalls guests when that shrinks. With no
// way back to speak of, all are in its last wave, and it is a pre-copy.
//
// Why it ends. A wave that does not shrink leaves with pages missing, if loans are cheap. If they
// are not, or have failed, the plan takes a Step down, and only a link that has become twice as
// fast takes it back up. Should the last step not help either, the protocol gives up.
//
// It remembers only what it has decided. Where each guest is, it reads from the Situation: any
// guest that is at home and not in the present wave is waiting for one.
class Planner {
 public:
  Planner(Mode mode, bool commit_each);

  // Call after each harvest. It gives the guests to recall.
  Guests review(const Situation& now);
  // The guests to hand over now. It names them until they have left home.
  Guests due(const Situation& now);
  // If not, they stand still from their handover until the commit.
  bool lends(const Situation& now) const;
  // For the next bulk message, which has room for this many pages.
  PageSources next_pages(const Situation& now, size_t room);
  // How many pages a second the guests on the source may add to the backlog, if there is a limit.
  std::optional<double> ration(const Situation& now) const;

  Mode mode() const { return mode_; }
  // The guests whose wave has not begun.
  Guests waiting(const Situation& now) const;
  // For the operator. Both are empty until there has been a harvest.
  std::string strategy(const Situation& now) const;
  Duration time_left(const Situation& now) const;
  // What keeps it from ending, and what would help.
  std::string obstacle(const Situation& now) const;
  // For guests that cannot be lent: fails if the audit alone would stop them for too long.
  Status check_stop(const Situation& now, std::string_view why_not_lent) const;

 private:
  enum class Step {
    kLend,  // As the mode says.
    kSlow,  // All guests converge together, and may use up only part of the link.
    kSlower,
    kFetch,  // They leave with pages missing.
    kStop,   // They go without a loan, as soon as that stop would be short enough.
  };

  void forget_those_who_left(const Situation& now);
  void take_step(const Situation& now);
  void choose_mode(const Situation& now);
  Guests recalls(const Situation& now);
  void form_wave(const Situation& now);
  void dissolve_wave();
  bool wave_is_ready(const Situation& now) const;
  bool in_last_wave() const {
    return last_wave_ || (mode_ == api::MigrationOptions::PRECOPY && !commit_each_);
  }
  bool must_converge(const Situation& now) const;
  bool holds_back(const Situation& now) const;
  Guests next_to_stop(const Situation& now) const;
  bool can_stop(const Situation& now) const;

  Mode asked_;
  bool commit_each_;
  Mode mode_;

  Guests wave_;                   // Being copied.
  std::deque<GuestIndex> ready_;  // Copied, and leaving one after another.
  bool last_wave_ = false;
  Convergence convergence_;
  int overloaded_reviews_ = 0;  // In a row.
  Step step_ = Step::kLend;
  double rate_at_step_ = 0;  // What the link's narrower direction carried then.
  bool set_back_ = false;    // This wave.
  bool last_wave_left_ = false;
  bool followed_fault_ = false;  // In the last message.
};

}  // namespace caravan::policy
