#include "migration/policy/link_gauge.h"

#include <algorithm>

#include "migration/protocol/timing.h"

namespace caravan::policy {

double assumed_pages_per_s(uint64_t bandwidth_bits_per_s) {
  const auto limit = static_cast<double>(bandwidth_bits_per_s);
  return to_pages(limit > 0 ? std::min(limit, kUsualLinkBitsPerS) : kUsualLinkBitsPerS);
}

Duration probe_time(Duration round_trip) { return kProbeTime + kRampRoundTrips * round_trip; }

void LinkGauge::delivered(uint64_t bytes, Duration round_trip, Instant now) {
  if (!loaded_since_) loaded_since_ = now;
  early_bytes_per_s_ = static_cast<double>(bytes - std::min(bytes, bytes_on_earlier_links_)) /
                       to_seconds(now - *loaded_since_ + kTickInterval + round_trip);
  // At first the figures are from before the load, and then TCP has to gather speed.
  if (now - *loaded_since_ < 2 * round_trip) return;
  bytes_delivered_ = std::max(bytes, bytes_delivered_);
  delivery_.set_window(std::max(kDeliveryWindow, from_seconds(kWindowPages / pages_per_s())));
  delivery_.sample(bytes_delivered_, now);
  if (now - *loaded_since_ > kRampTime + kRampRoundTrips * round_trip)
    bytes_per_s_ = delivery_.per_second();
}

void LinkGauge::start_again() {
  loaded_since_.reset();
  bytes_on_earlier_links_ = bytes_delivered_;
  delivery_ = RateMeter(kDeliveryWindow);
}

void LinkGauge::set_bandwidth(uint64_t bits_per_s) {
  bandwidth_bits_per_s_ = bits_per_s;
  bytes_per_s_.reset();
  early_bytes_per_s_ = 0;
  start_again();
}

double LinkGauge::pages_per_s() const {
  if (!bytes_per_s_) return assumed_pages_per_s(bandwidth_bits_per_s_);
  return std::max(1.0, *bytes_per_s_ / kPageBytes);
}

}  // namespace caravan::policy
