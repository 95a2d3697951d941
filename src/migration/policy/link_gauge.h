#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "base/ids.h"
#include "base/meters.h"
#include "migration/policy/tuning.h"

namespace caravan::policy {

constexpr double to_pages(double bits) { return bits / 8 / kPageBytes; }

// What to assume of a link before it has been measured.
double assumed_pages_per_s(uint64_t bandwidth_bits_per_s);

// For how long a dry run loads the link to measure it.
Duration probe_time(Duration round_trip);

// What the source measures of the way to the destination. All of it is before compression.
class LinkGauge {
 public:
  explicit LinkGauge(uint64_t bandwidth_bits_per_s) : bandwidth_bits_per_s_(bandwidth_bits_per_s) {}

  // The destination has had this much in all. Only a link that has work to do says how fast it is,
  // so call the second instead if it has run out of that since the last call. Or else the end of
  // a copy would look like a slow link, and all that goes by the rate would shrink with it.
  void delivered(uint64_t bytes, Duration round_trip, Instant now);
  void pass_over(uint64_t bytes, Instant now);
  // On every tick in which it had work to do: whether any of that was waiting for the link. If not,
  // the link was waiting for this host.
  void note_use(bool busy);
  // There is a new link. Until that has been measured, it is taken to be like the last.
  void start_again();
  // There is a new limit, so what has been measured no longer holds.
  void set_bandwidth(uint64_t bits_per_s);
  uint64_t bandwidth_bits_per_s() const { return bandwidth_bits_per_s_; }

  // Empty until it has been measured.
  std::optional<double> bytes_per_s() const { return bytes_per_s_; }
  // Measured, or else assumed.
  double pages_per_s() const;
  // The share of the time in which the link, and not this host, was what held that rate back.
  double busy_share() const { return busy_share_; }
  // What the link has lately shown that it can do while it is busy, even before it has been
  // measured. Messages go by this. If they went by the rate, a slow host would send small ones,
  // which cost it the most.
  double proven_pages_per_s() const;

 private:
  void look_for_surge(Duration round_trip, Instant now);

  uint64_t bandwidth_bits_per_s_;
  std::optional<std::pair<uint64_t, Instant>> last_heard_;
  // All that follows is without these.
  uint64_t bytes_passed_over_ = 0;
  Duration time_passed_over_{};
  std::optional<Instant> loaded_since_;
  uint64_t bytes_delivered_ = 0;
  uint64_t bytes_on_earlier_links_ = 0;
  RateMeter delivery_{kRateWindow};
  std::optional<double> bytes_per_s_;
  double early_bytes_per_s_ = 0;
  double busy_share_ = 1;
  // The rate over the last few heartbeats, and where the next such sample begins.
  double surge_bytes_per_s_ = 0;
  std::optional<std::pair<uint64_t, Instant>> surge_from_;
};

}  // namespace caravan::policy
