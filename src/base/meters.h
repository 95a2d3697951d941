#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace caravan {

// How fast a counter grows, with the past fading over about one `window`.
class RateMeter {
 public:
  explicit RateMeter(Duration window) : window_s_(to_seconds(window)) {}

  void sample(uint64_t total, Instant now) {
    if (last_time_) {
      const double elapsed_s = to_seconds(now - *last_time_);
      const double kept = std::exp(-elapsed_s / window_s_);
      amount_ = amount_ * kept + static_cast<double>(total - last_total_);
      seconds_ = seconds_ * kept + elapsed_s;
    }
    last_total_ = total;
    last_time_ = now;
  }

  void set_window(Duration window) { window_s_ = to_seconds(window); }
  double per_second() const { return seconds_ > 0 ? amount_ / seconds_ : 0; }

 private:
  double window_s_;
  double amount_ = 0;
  double seconds_ = 0;
  uint64_t last_total_ = 0;
  std::optional<Instant> last_time_;
};

// Durations from a microsecond to an hour, each kept to within 5%, in fixed space.
class Histogram {
 public:
  void record(Duration value);
  Duration quantile(double fraction) const;  // Zero if nothing was recorded.
  Duration max() const { return max_; }

 private:
  static constexpr int kBucketsPerDoubling = 8;

  std::array<uint64_t, 32UL * kBucketsPerDoubling> buckets_{};
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace caravan
