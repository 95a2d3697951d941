#pragma once

#include <array>
#include <optional>

#include "migration/policy/situation.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {

// Why a migration ends. Whenever its plan gets nowhere, it takes a firmer step. Only a link that
// has become twice as fast takes it back, and only once: where the processors are the limit, it was
// the slowing of the guests that made it faster. Should the last step not help, the protocol gives
// up.
class Ladder {
 public:
  enum class Step {
    kFree,  // As the mode says.
    kSlow,  // All guests converge together, and may use up only part of the link.
    kSlower,
    kFetch,  // They leave with pages missing.
    kStop,   // They go without a loan, as soon as that stop would be short enough.
  };
  // The shares of the link that guests may use up at kSlow, and from kSlower on.
  static constexpr std::array kRations = {0.5, 0.1};
  // A migration that has come no nearer to its end for so long goes to kSlower, and to kStop.
  static constexpr Duration kStuckUntilSlowed = kPatience / 6;
  static constexpr Duration kStuckUntilStopped = kPatience / 2;

  struct Troubles {
    bool diverges = false;     // A wave that has to converge has just had a setback.
    bool loan_failed = false;  // A guest is home again after all had left.
  };

  void review(const Situation& now, Troubles troubles);
  // Other guests have their turn. It does nothing while the migration is stuck.
  void start_again(const Situation& now);

  Step step() const { return step_; }
  // How many pages a second the guests may add to the backlog, if there is a limit.
  std::optional<double> ration(const Situation& now) const;
  // The pages a second to expect while the guests stand still.
  double rate_in_a_stop(const Situation& now) const;

 private:
  void watch_host(const Situation& now);

  Step step_ = Step::kFree;
  bool went_back_ = false;
  double rate_at_step_ = 0;  // What the link's narrower direction carried then.
  double best_pages_per_s_ = 0;
  Duration reviewed_at_{};
  Duration between_reviews_ = kTickInterval;  // Lately.
};

}  // namespace caravan::policy
