#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "migration/policy/ladder.h"
#include "migration/policy/model.h"
#include "migration/policy/planner.h"
#include "migration/policy/tuning.h"
#include "migration/policy/wave.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {

// More would hold a host's lock, and so every client, for a large part of the stall budget.
inline constexpr size_t kMostHandoversInATick = 64;
// Guests are recalled when the way back has been too small for the stall budget's length. Reviews
// are counted and not timed, so that a source that has stood still recalls nobody.
inline constexpr int kReviewsBeforeRecall = kDefaultMaxStall / kTickInterval;

// The plan for a migration. model.h has the costs that it weighs.
//
// A page is sent twice only if it is written between its copy and its guest's handover. So:
//
//   1. The guests at home stand in a *line*. Those whose writes the way back can carry come first,
//      by their urgency. The others make the *last wave*.
//   2. A wave is cut from the head of the line: one guest, or as many as are small and quiet even
//      together.
//   3. It leaves when it has converged. It leaves sooner, and fetches the rest, if it is wasting
//      the link and its guests can afford that.
//   4. The link carries what lent guests lack, then shares, then the wave, and then the cold pages
//      of the line. So it never waits for a handover, and its measured rate is its own.
//   5. Guests that the way back no longer carries are recalled, and stand in line again.
//   6. A plan that gets nowhere goes down the Ladder.
//
// That is `relay`. With `precopy` all guests are in the last wave, which must converge, and with
// `postcopy` that wave leaves at once. `auto` is a relay from the moment that loans pay, except
// while they would slow the copy by more than that, as a crowd does, or any on a starved host.
class WavePlanner : public Planner {
 public:
  WavePlanner(Mode mode, bool commit_each, bool in_order = false);

  // Only this looks at every guest. The next three are called for each message.
  Guests review(const Situation& now) override;
  Guests due(const Situation& now) override;
  bool lends(const Situation&) const override { return lends_; }
  PageSources next_pages(const Situation& now, size_t room) override;

  std::optional<double> ration(const Situation& now) const override { return ladder_.ration(now); }
  Mode mode() const override { return mode_; }
  Guests waiting(const Situation& now) const override;
  std::string strategy(const Situation& now) const override;
  Duration time_left(const Situation& now) const override;
  std::string obstacle(const Situation& now) const override;
  Status check_stop(const Situation& now, std::string_view why_not_lent) const override;

 private:
  void follow_places(const Situation& now);
  void choose_mode(const Situation& now);
  Guests recalls(const Situation& now);
  void form_line(const Situation& now);
  void form_wave(const Situation& now);
  // With how many pages missing the wave may leave, although it has not converged.
  double may_lack(const Situation& now) const;
  bool must_converge(const Situation& now) const;
  bool holds_back(const Situation& now) const;
  Guests next_to_stop(const Situation& now) const;
  bool can_stop(const Situation& now) const;

  const Mode asked_;
  const bool commit_each_;
  const bool in_order_;
  Mode mode_;
  Ladder ladder_;
  bool lends_ = true;
  double private_frames_ = 0;  // The most that have been left to send.

  // A guest passes through these in turn.
  Guests line_;
  Wave wave_;
  Guests ready_;    // Copied, and leaving one after another.
  Guests lacking_;  // Leaving, or away with pages missing.

  size_t early_ = 0;  // How many at the head of the line go before the last wave.
  bool line_is_fresh_ = false;
  bool last_wave_ = false;
  bool last_wave_left_ = false;
  bool set_back_ = false;        // This wave.
  double may_lack_ = 0;          // As of the last review.
  size_t handovers_ = 0;         // Since then.
  int overloaded_reviews_ = 0;   // In a row.
  bool followed_fault_ = false;  // In the last message.
};

// Its guests go in the order of their group, so that it can be foretold which will be in time.
std::unique_ptr<Planner> make_orderly_planner(Mode mode, bool commit_each);

}  // namespace caravan::policy
