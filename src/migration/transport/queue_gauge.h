#pragma once

// Tells the queue on the way in from the queue on the way out, which a round trip cannot.
//
// Each end sends a probe every few milliseconds. It holds the time of sending, and how long the
// peer's last probe took to come. Those one-way delays include the difference between the two
// clocks, which is unknown and drifts. But no queue is shorter than empty, so whenever either
// direction is empty for a moment, a probe shows what the difference is.

#include <array>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/mutex.h"

namespace caravan {

// One end's. All times are since the epoch of the wall clock, which stamps packets. Thread-safe.
class QueueGauge {
 public:
  static constexpr Duration kProbeInterval = 10ms;

  using Probe = std::array<std::byte, 16>;

  // `shortest_round_trip` is as the kernel has measured it.
  Probe probe(Duration now, Duration shortest_round_trip);
  void hear(const Probe& probe, Duration arrived_at);
  // The least that the last few probes met on their way in. A passing burst does not show in it.
  Duration standing_inbound() const;
  // The mean of what probes met on their way out, over some tenths of a second.
  Duration mean_outbound() const;

 private:
  struct Queues {
    Duration inbound;
    Duration outbound;
  };

  void average(Duration outbound) REQUIRES(mutex_);
  void follow_drift(Queues latest) REQUIRES(mutex_);

  mutable Mutex mutex_;
  Duration round_trip_ GUARDED_BY(mutex_){};
  std::optional<Duration> inbound_delay_ GUARDED_BY(mutex_);
  std::optional<Duration> empty_outbound_delay_ GUARDED_BY(mutex_);
  std::array<Queues, 3> recent_ GUARDED_BY(mutex_){};
  Duration mean_outbound_ GUARDED_BY(mutex_){};
  uint64_t heard_ GUARDED_BY(mutex_) = 0;
  // Since drift was last followed.
  Queues shortest_ GUARDED_BY(mutex_){Duration::max(), Duration::max()};
};

}  // namespace caravan
