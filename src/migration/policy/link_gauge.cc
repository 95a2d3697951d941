#include "migration/policy/link_gauge.h"

#include <algorithm>

#include "migration/protocol/timing.h"

namespace caravan::policy {

double assumed_pages_per_s(uint64_t bandwidth_bits_per_s) {
  const auto limit = static_cast<double>(bandwidth_bits_per_s);
  return to_pages(limit > 0 ? std::min(limit, kUsualLinkBitsPerS) : kUsualLinkBitsPerS);
}

Duration probe_time(Duration round_trip) { return kProbeTime + kRampRoundTrips * round_trip; }

void LinkGauge::pass_over(uint64_t bytes, Instant now) {
  const auto [bytes_before, then] = last_heard_.value_or(std::pair(bytes, now));
  last_heard_ = {std::max(bytes, bytes_before), now};
  bytes_passed_over_ += last_heard_->first - bytes_before;
  time_passed_over_ += now - then;
}

void LinkGauge::delivered(uint64_t bytes, Duration round_trip, Instant now) {
  last_heard_ = {bytes, now};
  bytes -= std::min(bytes, bytes_passed_over_);
  now -= time_passed_over_;
  if (!loaded_since_) loaded_since_ = now;
  early_bytes_per_s_ = static_cast<double>(bytes - std::min(bytes, bytes_on_earlier_links_)) /
                       to_seconds(now - *loaded_since_ + kTickInterval + round_trip);
  // At first the figures are from before the load, and then TCP has to gather speed.
  if (now - *loaded_since_ < 2 * round_trip) return;
  bytes_delivered_ = std::max(bytes, bytes_delivered_);
  delivery_.set_window(std::max(kRateWindow, from_seconds(kWindowPages / pages_per_s())));
  look_for_surge(round_trip, now);
  delivery_.sample(bytes_delivered_, now);
  if (now - *loaded_since_ > kRampTime + kRampRoundTrips * round_trip)
    bytes_per_s_ = delivery_.per_second();
}

// Whatever held the link back, such as a destination that was starting its guests, is forgotten as
// soon as the link shows twice the rate.
void LinkGauge::look_for_surge(Duration round_trip, Instant now) {
  if (!surge_from_) surge_from_ = {bytes_delivered_, now};
  const auto [bytes, since] = *surge_from_;
  const auto more = static_cast<double>(bytes_delivered_ - bytes);
  if (now - since < kLeastSample + round_trip || more < kWindowPages * kPageBytes) return;
  surge_from_ = {bytes_delivered_, now};
  // Heartbeats that were held up make one sample look fast, but never two in a row.
  const double before = std::exchange(surge_bytes_per_s_, more / to_seconds(now - since));
  if (std::min(before, surge_bytes_per_s_) < 2 * delivery_.per_second()) return;
  delivery_ = RateMeter(kRateWindow);
  delivery_.sample(bytes, since);
}

// Ticks are counted and not timed, so that a host which has stood still once is not called slow.
// But those of a starved host are few, so the share falls by a tenth with each.
void LinkGauge::note_use(bool busy) {
  constexpr double kLeastShare = 0.001;
  busy_share_ = std::max(0.9 * busy_share_ + (busy ? 0.1 : 0), kLeastShare);
}

double LinkGauge::proven_pages_per_s() const {
  const double shown = std::max(bytes_per_s_.value_or(early_bytes_per_s_), surge_bytes_per_s_);
  const double while_busy = shown / kPageBytes / busy_share_;
  const auto limit = static_cast<double>(bandwidth_bits_per_s_);
  return limit > 0 ? std::max(std::min(to_pages(limit), while_busy), shown / kPageBytes)
                   : while_busy;
}

void LinkGauge::start_again() {
  surge_from_.reset();
  surge_bytes_per_s_ = 0;
  loaded_since_.reset();
  bytes_on_earlier_links_ = bytes_delivered_;
  delivery_ = RateMeter(kRateWindow);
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
