#include "migration/policy/wave.h"

#include <algorithm>

#include "migration/policy/model.h"
#include "migration/policy/tuning.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {

void Wave::forget_those_who_left(const Situation& now) {
  std::erase_if(guests_, [&](GuestIndex guest) { return now.guests[guest].place != Place::kHome; });
}

void Wave::rotate() {
  if (!empty()) std::ranges::rotate(guests_, guests_.begin() + 1);
}

bool Wave::has_cold_pages(const Situation& now) const {
  return std::ranges::any_of(guests_,
                             [&](GuestIndex guest) { return now.guests[guest].by_heat[0] > 0; });
}

bool Wave::converged(const Situation& now) const {
  const double frames = frames_of(now, guests_);
  const double per_s = frames / to_seconds(kTickInterval);
  return frames <= negligible_frames(now) ||
         (per_s <= now.link.pages_per_s &&
          per_s <= now.total(&GuestFigures::resends_per_s, guests_));
}

bool Wave::set_back(const Situation& now, double frames_left) {
  const Sample latest{now.watched, frames_left, now.pages_sent};
  const Sample last = last_.value_or(latest);
  const auto sent = static_cast<double>(now.pages_sent - last.pages_sent);
  // Over fewer pages than the guests may have saved up, chance would decide.
  const bool over = now.watched - last.at >= kRateWindow &&
                    sent >= 2 * kLeastRationSaved * static_cast<double>(guests_.size());
  last_ = over ? latest : last;
  return over && last.frames_left - frames_left < kLeastGain * sent;
}

}  // namespace caravan::policy
