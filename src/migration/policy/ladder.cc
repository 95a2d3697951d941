#include "migration/policy/ladder.h"

#include <algorithm>

#include "migration/policy/model.h"
#include "migration/policy/tuning.h"

namespace caravan::policy {

void Ladder::review(const Situation& now, Troubles troubles) {
  const double rate = std::min(now.link.pages_per_s, now.back.pages_per_s);
  const bool had_stepped = step_ != Step::kFree;
  // With little left to send, a burst would pass for a fast link.
  if (had_stepped && !went_back_ && rate > 2 * rate_at_step_ &&
      frames_of(now, now.guests.all()) > rate * to_seconds(kRateWindow)) {
    step_ = Step::kFree;
    went_back_ = now.stuck_for <= kStuckUntilSlowed;  // Or else it steps again at once.
  }
  const Step before = step_;
  if (troubles.diverges && step_ < Step::kFetch) step_ = Step{raw(step_) + 1};
  // Another loan would want the same processors, and fail too.
  if (troubles.loan_failed)
    step_ = std::max(step_, short_of_processors(now) ? Step::kStop : Step::kSlow);
  if (now.stuck_for > kStuckUntilSlowed) step_ = std::max(step_, Step::kSlower);
  if (now.stuck_for > kStuckUntilStopped) step_ = Step::kStop;
  if (step_ != before) rate_at_step_ = std::min(rate, had_stepped ? rate_at_step_ : rate);
}

void Ladder::start_again(const Situation& now) {
  if (now.stuck_for < kStuckUntilSlowed) step_ = Step::kFree;
}

std::optional<double> Ladder::ration(const Situation& now) const {
  if (step_ == Step::kFree) return std::nullopt;
  return (step_ == Step::kSlow ? kRations.front() : kRations.back()) * now.link.pages_per_s;
}

}  // namespace caravan::policy
