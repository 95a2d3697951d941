#include "migration/policy/credit.h"

#include <algorithm>
#include <utility>

#include "migration/policy/link_gauge.h"
#include "migration/policy/tuning.h"

namespace caravan::policy {
namespace {

double first_credit(const Credit::Path& path, Duration max_stall) {
  const double way_here = std::max(
      path.pages_per_s, kLeastShareOfAssumedLink * assumed_pages_per_s(path.bandwidth_bits_per_s));
  const double under_way_s =
      kCreditRoundTrips * to_seconds(path.round_trip) + to_seconds(max_stall / kCreditPartOfStall);
  return std::max(kLeastCreditPages, return_pages_per_s(way_here, path.round_trip) * under_way_s);
}

}  // namespace

Credit::Credit(const Path& path, Duration max_stall)
    : longest_line_(max_stall / kLinePartOfStall),
      pages_(first_credit(path, max_stall)),
      least_pages_(std::max(kLeastCreditPages, kLeastCreditShare * pages_)) {}

void Credit::adapt(const Sample& sample, Instant now) {
  shortest_wait_ = std::min(shortest_wait_, sample.wait_in_line);
  if (now - adapted_at_ < sample.wait_in_line + sample.round_trip + kCreditSettlingTime) return;
  adapted_at_ = now;
  if (std::exchange(shortest_wait_, Duration::max()) > longest_line_) {
    pages_ = std::max(least_pages_, pages_ * kCreditDecrease);
  } else if (sample.guests_slowed) {
    pages_ *= kCreditIncrease;
  }
}

uint64_t Credit::allowance(size_t guests, uint64_t debt, uint32_t checkpoint_pages) const {
  const double of_free = kShareOfFreeCredit * (pages_ - static_cast<double>(debt));
  const double fair = pages_ / static_cast<double>(guests);
  return static_cast<uint64_t>(
      std::clamp<double>(std::max(of_free, fair), 1, checkpoint_pages - kOvershootPages));
}

}  // namespace caravan::policy
