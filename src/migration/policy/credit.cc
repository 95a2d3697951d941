#include "migration/policy/credit.h"

#include <algorithm>
#include <utility>

#include "migration/policy/tuning.h"

namespace caravan::policy {

void Credit::set_path(double pages_per_s, Duration round_trip) {
  usual_pages_ = pages_per_s * (kCreditRoundTrips * to_seconds(round_trip) +
                                to_seconds(max_stall_ / kCreditPartOfStall));
}

double Credit::pages() const { return std::max(kLeastCreditPages, scale_ * usual_pages_); }

void Credit::adapt(const Sample& sample, Instant now) {
  shortest_wait_ = std::min(shortest_wait_, sample.wait_in_line);
  if (now - adapted_at_ < sample.wait_in_line + sample.round_trip + kCreditSettlingTime) return;
  adapted_at_ = now;
  if (std::exchange(shortest_wait_, Duration::max()) > max_stall_ / kLinePartOfStall) {
    scale_ = std::max(kLeastCreditShare, scale_ * kCreditDecrease);
  } else if (sample.guests_slowed) {
    scale_ *= kCreditIncrease;
  }
}

uint64_t Credit::allowance(size_t guests, uint64_t debt, uint32_t checkpoint_pages) const {
  const double of_free = kShareOfFreeCredit * (pages() - static_cast<double>(debt));
  const double fair = pages() / static_cast<double>(guests);
  return static_cast<uint64_t>(
      std::clamp<double>(std::max(of_free, fair), 1, checkpoint_pages - kOvershootPages));
}

}  // namespace caravan::policy
