#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "migration/policy/planner.h"
#include "migration/policy/wave.h"

namespace caravan::policy {

// How long the drain is reckoned to last: until its end or its deadline, whichever comes first.
Duration horizon(const Situation& now);

// The plan for a host that may be taken away at any moment, when only committed guests survive.
//
// Guests go in the Situation's `order`, and the link always carries the pages of the first that
// lacks any (P12). A *wave* is the next few guests of one priority, or a single large one. It goes
// through up to three stages:
//
//   copying    its shares are sent, and then its own pages, the coldest first
//   slowed     the same, while its guests may add only a little to the backlog
//   ready      its guests are handed over; what they lack follows, and then the next wave begins
//
// A wave is ready when next to nothing is left of it. One that writes enough to waste the link is
// hurried, as soon as its guests can afford that or its backlog stops shrinking: it is ready at
// once if it can run on loan, and otherwise it is slowed. If even then it does not shrink, it is
// ready. Nothing here waits for an audit or a commit.
class DeadlinePlanner final : public Planner {
 public:
  DeadlinePlanner(Mode mode, size_t guests) : asked_(mode), turns_(guests) {}

  Guests review(const Situation& now) override;
  Guests due(const Situation& now) override;
  bool lends(const Situation& now) const override;
  PageSources next_pages(const Situation& now, size_t room) override;
  std::optional<double> ration(const Situation& now) const override;
  bool is_rationed(GuestIndex guest) const override { return turns_[guest].slowed; }
  Mode mode() const override;
  Guests waiting(const Situation& now) const override;
  std::string strategy(const Situation& now) const override;
  Duration time_left(const Situation& now) const override;
  std::string obstacle(const Situation& now) const override;
  // A guest that would stop for too long stays, and holds up no other.
  Status check_stop(const Situation&, std::string_view) const override { return ok(); }

 private:
  struct Turn {
    bool ready = false;
    bool slowed = false;
    bool has_left = false;  // So if it is at home, a loan has failed.
  };

  void follow_places(const Situation& now);
  void form_wave(const Situation& now);
  bool should_hurry(const Situation& now) const;
  bool can_run_on_loan(const Situation& now) const;
  bool wave_is_ready(const Situation& now) const;

  const Mode asked_;
  PerGuest<Turn> turns_;
  Wave wave_;         // Until it is ready.
  int setbacks_ = 0;  // Of this wave. To be slowed counts as its first.
};

}  // namespace caravan::policy
