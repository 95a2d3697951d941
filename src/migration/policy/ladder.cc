#include "migration/policy/ladder.h"

#include <algorithm>
#include <utility>

#include "migration/policy/model.h"
#include "migration/policy/tuning.h"

namespace caravan::policy {

// Each wait counts for a few ticks at most, so that a host which has stood still once is not
// starved.
void Ladder::watch_host(const Situation& now) {
  constexpr int kReviewsRemembered = 50;
  const Duration wait = std::min<Duration>(now.watched - std::exchange(reviewed_at_, now.watched),
                                           20 * kTickInterval);
  between_reviews_ += (wait - between_reviews_) / kReviewsRemembered;
  best_pages_per_s_ = std::max(best_pages_per_s_, now.link.pages_per_s);
}

void Ladder::review(const Situation& now, Troubles troubles) {
  watch_host(now);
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
  if (troubles.loan_failed) {
    // Other loans would want the same processors, or take longer to make than any stop.
    const bool in_vain =
        short_of_processors(now) || std::ssize(now.guests) * kGuestTime > kLongestStop;
    step_ = std::max(step_, in_vain ? Step::kStop : Step::kSlow);
  }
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

// A host that misses half of its ticks is starved, and its guests, their clients and their failing
// loans take the processors that the copy needs. A stop ends all that, so the present rate says
// nothing of it. It may overrun, and be ended by the protocol, so it is the last resort.
double Ladder::rate_in_a_stop(const Situation& now) const {
  const bool starved = now.stuck_for > kStuckUntilStopped && between_reviews_ > 2 * kTickInterval;
  return starved ? best_pages_per_s_ : now.link.pages_per_s;
}

}  // namespace caravan::policy
