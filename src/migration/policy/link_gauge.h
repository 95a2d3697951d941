#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"
#include "base/meters.h"

namespace caravan {

// What the source measures of its link, in both directions. All of it is before compression.
class LinkGauge {
 public:
  explicit LinkGauge(uint64_t bandwidth_bits_per_s) : bandwidth_bits_per_s_(bandwidth_bits_per_s) {}

  // The destination has had this much in all. Only a link that has work to do says how fast it is,
  // so call this only while it has.
  void delivered(uint64_t bytes, Duration round_trip, Instant now);
  // With each heartbeat: all that has come back so far, and how many lent guests the destination is
  // slowing.
  void hear_of_way_back(uint64_t checkpoint_bytes, uint32_t guests_slowed, Instant now);

  // Empty until it has been measured.
  std::optional<double> bytes_per_s() const { return bytes_per_s_; }
  // Measured, or else assumed.
  double pages_per_s() const;
  // Measured, or else what the link has shown so far that it can do at least.
  double proven_pages_per_s() const {
    return bytes_per_s_.value_or(early_bytes_per_s_) / kPageBytes;
  }
  double checkpoint_pages_per_s() const;
  uint32_t guests_slowed() const { return guests_slowed_; }
  // Whether lent guests are slowed most of the time, which says that the way back is full.
  bool strained() const;

 private:
  const uint64_t bandwidth_bits_per_s_;
  std::optional<Instant> loaded_since_;
  uint64_t bytes_delivered_ = 0;
  RateMeter delivery_{300ms};
  std::optional<double> bytes_per_s_;
  double early_bytes_per_s_ = 0;

  RateMeter checkpoints_{500ms};
  uint32_t guests_slowed_ = 0;
  uint64_t strained_heartbeats_ = 0;
  RateMeter strain_{2s};
};

}  // namespace caravan
