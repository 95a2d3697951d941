#pragma once

// How long an agent gets for work. It answers pings even while its disk hangs, so those are not
// enough. See journal/deadlines-of-calls.md.

#include <grpcpp/client_context.h>

#include <condition_variable>
#include <optional>
#include <thread>

#include <functional>
#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"

namespace caravan {

// Far below what any working disk or link does.
inline constexpr double kSlowestDiskBytesPerS = 10e6;
inline constexpr double kSlowestLinkBytesPerS = 125e3;

// The one rule: half a minute, and the time that the call's bytes take at the slowest rate.
inline Duration allowance_for(uint64_t bytes = 0, double bytes_per_s = kSlowestDiskBytesPerS) {
  constexpr double kMostSeconds = 1e8;  // The figures may be an agent's.
  return 30s + from_seconds(std::min(static_cast<double>(bytes) / bytes_per_s, kMostSeconds));
}

// A stream's deadline. It counts for each wait on the agent, and not while this process is the slow
// one, as when the reader of a dump pauses.
class Watchdog {
 public:
  // Asks on the side whether the call can still get anywhere. UNAVAILABLE counts only if it lasts
  // while no wait ends either, since the call's own bytes may be filling the link.
  using Pulse = std::function<Status(const std::stop_token&)>;

  Watchdog(grpc::ClientContext& context, Duration limit, Pulse pulse = {});

  // Cancels the call if `wait` takes longer than the limit.
  auto await(const auto& wait) {
    set_due(Clock::now() + limit_);
    auto result = wait();
    set_due(std::nullopt);
    return result;
  }
  bool has_fired() const;
  Status verdict() const;  // The pulse's failure, if that is why it has.

 private:
  void set_due(std::optional<Instant> due);
  void watch(grpc::ClientContext& context, const std::stop_token& stop);

  const Duration limit_;
  const Pulse pulse_;
  mutable Mutex mutex_;
  std::optional<Instant> due_ GUARDED_BY(mutex_);
  Instant alive_at_ GUARDED_BY(mutex_) = Clock::now();
  Status verdict_ GUARDED_BY(mutex_);
  bool fired_ GUARDED_BY(mutex_) = false;
  std::condition_variable_any idle_;
  std::jthread thread_;
};

}  // namespace caravan
