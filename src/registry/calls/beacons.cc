#include "registry/calls/beacons.h"

#include <utility>

namespace caravan {
namespace {

constexpr size_t kManyGaps = 16;
constexpr Duration kTogether = 5s;
constexpr Duration kLongestGap = 30s;  // A host that returns later has been down.

}  // namespace

void Beacons::hear(uint64_t host, Instant now) {
  const MutexLock lock(mutex_);
  const auto known = latest_.find(host);
  if (known == latest_.end()) return;
  const Instant before = std::exchange(known->second, now);
  if (before == Instant() || now - before < kGap || now - before > kLongestGap) return;
  gaps_.push_back(now);
  if (gaps_.size() < kManyGaps) return;
  if (now - gaps_.front() < kTogether) lossy_at_ = now;
  gaps_.pop_front();
}

Instant Beacons::latest(uint64_t host) {
  const MutexLock lock(mutex_);
  return latest_[host];
}

Instant Beacons::lossy_at() const {
  const MutexLock lock(mutex_);
  return lossy_at_;
}

}  // namespace caravan
