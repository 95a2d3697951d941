#include "base/meters.h"

#include <algorithm>

namespace caravan {

void Histogram::record(Duration value) {
  const double microseconds = std::max(to_seconds(value) * 1e6, 1.0);
  const auto bucket =
      static_cast<size_t>(std::lround(std::log2(microseconds) * kBucketsPerDoubling));
  ++buckets_[std::min(bucket, buckets_.size() - 1)];
  ++count_;
  max_ = std::max(max_, value);
}

Duration Histogram::quantile(double fraction) const {
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (static_cast<double>(seen) >= fraction * static_cast<double>(count_)) {
      const double microseconds = std::exp2(static_cast<double>(bucket) / kBucketsPerDoubling);
      return std::min(from_seconds(microseconds / 1e6), max_);
    }
  }
  return max_;
}

}  // namespace caravan
