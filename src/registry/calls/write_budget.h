#pragma once

#include <map>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"
#include "base/units.h"
#include "proto/calls.pb.h"

namespace caravan {

// Limits how fast one host can fill etcd through this member, to far more than any agent needs, so
// that there is time to notice and revoke it. Thread-safe.
class WriteBudget {
 public:
  static constexpr size_t kBurstBytes = 128 * kMiB;
  static constexpr size_t kBytesPerSecond = 256 * kKiB;

  // UNAVAILABLE if the host has to wait. Reads and signs of life are free, and so are the steps
  // that can write only once for a migration, which has been paid for.
  Status charge(const std::string& host, const calls::Request& request, Instant now);

 private:
  Mutex mutex_;
  std::map<std::string, Instant> paid_off_at_ GUARDED_BY(mutex_);
};

}  // namespace caravan
