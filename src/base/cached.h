#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// How long a value is kept: for `rest_factor` times what it took to compute, within these limits.
struct Keeping {
  Duration least_rest;
  int rest_factor;
  Duration greatest_age;  // From the start of its computation.
};

// A value that is dear to compute, for callers who may ask as often as they like. A `Result` that
// is an error is not kept.
//
// Thread-safe. Callers that arrive during a computation wait for it, and get what it gives.
template <typename T>
class Cached {
 public:
  Cached(Keeping keeping, std::function<T()> compute)
      : keeping_(keeping), compute_(std::move(compute)) {}

  T get() {
    const Instant asked = Clock::now();
    const MutexLock lock(mutex_);
    if (value_ && asked < stale_at_) return *value_;
    const Instant start = Clock::now();
    value_ = compute_();
    stale_at_ = Clock::now();
    if constexpr (requires { value_->status(); }) {
      if (!value_->ok()) return *value_;
    }
    const Duration rest = std::max(keeping_.least_rest, (stale_at_ - start) * keeping_.rest_factor);
    stale_at_ = std::clamp(start + keeping_.greatest_age, stale_at_, stale_at_ + rest);
    return *value_;
  }

 private:
  const Keeping keeping_;
  const std::function<T()> compute_;
  Mutex mutex_;
  std::optional<T> value_ GUARDED_BY(mutex_);
  Instant stale_at_ GUARDED_BY(mutex_){};
};

}  // namespace caravan
