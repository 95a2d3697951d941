#include "migration/policy/link_gauge.h"

#include <algorithm>

#include "migration/policy/admission.h"
#include "migration/protocol/timing.h"

namespace caravan {

void LinkGauge::delivered(uint64_t bytes, Duration round_trip, Instant now) {
  if (!loaded_since_) loaded_since_ = now;
  early_bytes_per_s_ =
      static_cast<double>(bytes) / to_seconds(now - *loaded_since_ + kTickInterval + round_trip);
  // At first the figures are from before the load, and then TCP has to gather speed.
  if (now - *loaded_since_ < 2 * round_trip) return;
  bytes_delivered_ = std::max(bytes, bytes_delivered_);
  delivery_.sample(bytes_delivered_, now);
  if (now - *loaded_since_ > 100ms + 4 * round_trip) bytes_per_s_ = delivery_.per_second();
}

void LinkGauge::hear_of_way_back(uint64_t checkpoint_bytes, uint32_t guests, Instant now) {
  guests_slowed_ = guests;
  if (guests > 0) ++strained_heartbeats_;
  strain_.sample(strained_heartbeats_, now);
  checkpoints_.sample(checkpoint_bytes, now);
}

double LinkGauge::pages_per_s() const {
  if (!bytes_per_s_) return assumed_pages_per_s(bandwidth_bits_per_s_);
  return std::max(1.0, *bytes_per_s_ / kPageBytes);
}

double LinkGauge::checkpoint_pages_per_s() const { return checkpoints_.per_second() / kPageBytes; }

bool LinkGauge::strained() const { return strain_.per_second() * to_seconds(kTickInterval) > 0.5; }

}  // namespace caravan
