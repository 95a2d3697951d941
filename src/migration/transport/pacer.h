#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// Holds one direction of a link to a rate, across all of its streams. Thread-safe.
class Pacer {
 public:
  // 0 is no limit.
  explicit Pacer(uint64_t bits_per_s) : bytes_per_s_(static_cast<double>(bits_per_s) / 8) {}

  // What is still owed is paid at the new rate.
  void set_rate(uint64_t bits_per_s, Instant now) {
    const MutexLock lock(mutex_);
    const double owed_bytes = std::max(to_seconds(paid_until_ - now), 0.0) * bytes_per_s_;
    bytes_per_s_ = static_cast<double>(bits_per_s) / 8;
    paid_until_ = bits_per_s == 0 ? Instant{} : now + from_seconds(owed_bytes / bytes_per_s_);
  }

  void charge(size_t bytes, Instant now) {
    const MutexLock lock(mutex_);
    if (bytes_per_s_ == 0) return;
    paid_until_ = std::max(paid_until_, now - slack_.load()) +
                  from_seconds(static_cast<double>(bytes) / bytes_per_s_);
  }

  // A sender that has more to send, and is woken late, may catch up. One that had nothing has not
  // saved up for a burst.
  void note_backlog(bool any) { slack_ = any ? kBusySlack : kIdleSlack; }

  // How long it is until all that was sent has been paid for.
  Duration debt(Instant now) const {
    const MutexLock lock(mutex_);
    return paid_until_ - now;
  }

 private:
  static constexpr Duration kIdleSlack = 3ms;
  static constexpr Duration kBusySlack = 50ms;

  std::atomic<Duration> slack_ = kIdleSlack;
  mutable Mutex mutex_;
  double bytes_per_s_ GUARDED_BY(mutex_);
  Instant paid_until_ GUARDED_BY(mutex_){};
};

}  // namespace caravan
