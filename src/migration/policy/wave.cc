#include "migration/policy/wave.h"

#include <algorithm>

#include "migration/policy/model.h"
#include "migration/policy/tuning.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {

void Wave::forget_those_who_left(const Situation& now) {
  std::erase_if(guests_, [&](GuestIndex guest) { return now.guests[guest].place != Place::kHome; });
  without_cold_pages_ = 0;
}

void Wave::rotate() {
  if (!empty()) std::ranges::rotate(guests_, guests_.begin() + 1);
  without_cold_pages_ = 0;
}

bool Wave::has_cold_pages(const Situation& now) const {
  return std::ranges::any_of(guests_,
                             [&](GuestIndex guest) { return now.guests[guest].by_heat[0] > 0; });
}

// The last have the most left, so this seldom looks at many.
bool Wave::lacks_at_most(const Situation& now, double frames) const {
  return std::all_of(guests_.rbegin(), guests_.rend(),
                     [&](GuestIndex guest) { return (frames -= now.guests[guest].backlog) >= 0; });
}

std::span<const GuestIndex> Wave::next_up(const Situation& now, size_t room) {
  const auto cold = [&](size_t index) { return now.guests[guests_[index]].by_heat[0]; };
  size_t& first = without_cold_pages_;
  while (first < guests_.size() && cold(first) == 0) ++first;
  for (size_t index = first, pages = 0; index < guests_.size(); ++index) {
    if ((pages += cold(index)) >= room) return std::span(guests_).subspan(first);
  }
  return guests_;
}

bool Wave::converged(const Situation& now) const {
  if (!lacks_at_most(now, now.link.pages_per_s * to_seconds(kTickInterval))) return false;
  const double frames = frames_of(now, guests_);
  return frames <= negligible_frames(now) ||
         frames / to_seconds(kTickInterval) <= now.total(&GuestFigures::resends_per_s, guests_);
}

bool Wave::set_back(const Situation& now, double frames_left) {
  constexpr double kLeastGain = 0.15;  // Of what was sent.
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
