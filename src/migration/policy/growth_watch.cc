#include "migration/policy/growth_watch.h"

#include <algorithm>

#include "migration/policy/tuning.h"

namespace caravan::policy {

Status GrowthWatch::check_offer(double link_pages_per_s, const std::string& host) const {
  return check_growth(prospect_of(offer_, capacity_, link_pages_per_s), host);
}

Status GrowthWatch::check_copy(const wire::Capacity& room, Progress progress,
                               const std::string& host) {
  best_pages_per_s_ = std::max(best_pages_per_s_, progress.link_pages_per_s);
  const Status fits =
      check_growth({.spare_frames = room.free_frames(),
                    .seconds = static_cast<double>(progress.frames_left) / best_pages_per_s_,
                    .frames_saved_by_sharing =
                        prospect_of(offer_, capacity_, best_pages_per_s_).frames_saved_by_sharing,
                    .group = std::move(progress.group),
                    .residents = {room.residents().begin(), room.residents().end()}},
                   host);
  warnings_ = fits.ok() ? 0 : warnings_ + 1;
  return warnings_ < kWarningsToBelieve ? ok() : fits;
}

}  // namespace caravan::policy
