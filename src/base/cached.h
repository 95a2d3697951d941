#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// A value that is dear to compute, for callers who may ask as often as they like. It is computed
// again only after a rest of `rest_factor` times what it took last, and of at least `least_rest`.
//
// Thread-safe. Callers that arrive during a computation wait for it.
template <typename T>
class Cached {
 public:
  Cached(Duration least_rest, int rest_factor, std::function<T()> compute)
      : least_rest_(least_rest), rest_factor_(rest_factor), compute_(std::move(compute)) {}

  T get() {
    const MutexLock lock(mutex_);
    if (const Instant start = Clock::now(); !value_ || start >= stale_at_) {
      value_ = compute_();
      const Instant end = Clock::now();
      stale_at_ = end + std::max(least_rest_, (end - start) * rest_factor_);
    }
    return *value_;
  }

 private:
  const Duration least_rest_;
  const int rest_factor_;
  const std::function<T()> compute_;
  Mutex mutex_;
  std::optional<T> value_ GUARDED_BY(mutex_);
  Instant stale_at_ GUARDED_BY(mutex_){};
};

}  // namespace caravan
