#include "migration/transport/queue_gauge.h"

#include <endian.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace caravan {
namespace {

using Words = std::array<uint64_t, 2>;

uint64_t encode(std::optional<Duration> time) {
  return htole64(static_cast<uint64_t>(time.value_or(Duration::min()).count()));
}

// Empty unless it is within a week of `expected`, so that no peer can make a sum overflow.
std::optional<Duration> decode(uint64_t word, Duration expected) {
  constexpr Duration kBound = 7 * 24h;
  const Duration time(static_cast<int64_t>(le64toh(word)));
  return time > expected - kBound && time < expected + kBound ? std::optional(time) : std::nullopt;
}

}  // namespace

QueueGauge::Probe QueueGauge::probe(Duration now, Duration shortest_round_trip) {
  const MutexLock lock(mutex_);
  round_trip_ = shortest_round_trip;
  return std::bit_cast<Probe>(Words{encode(now), encode(inbound_delay_)});
}

void QueueGauge::hear(const Probe& probe, Duration arrived_at) {
  const auto words = std::bit_cast<Words>(probe);
  const std::optional<Duration> sent_at = decode(words[0], arrived_at);
  const std::optional<Duration> out = decode(words[1], 0s);
  if (!sent_at) return;
  const Duration in = arrived_at - *sent_at;
  const MutexLock lock(mutex_);
  inbound_delay_ = in;
  if (!out) return;

  // The two empty directions together take the shortest round trip.
  const Duration empty_out =
      std::min(std::max(empty_outbound_delay_.value_or(*out), round_trip_ - in), *out);
  empty_outbound_delay_ = empty_out;
  const Queues latest{in - (round_trip_ - empty_out), *out - empty_out};
  recent_[heard_++ % recent_.size()] = latest;
  average(latest.outbound);
  follow_drift(latest);
}

// A window that covers a queue which is not there makes one of its own. So the mean rises only so
// fast, since a probe that was sent again after a cut seems to have met a huge queue. And it falls
// at once when a long queue has gone.
void QueueGauge::average(Duration outbound) {
  constexpr int kProbesInMean = 20;
  constexpr Duration kUsualSpread = 2ms;
  const Duration longest = std::ranges::max(recent_, {}, &Queues::outbound).outbound;
  mean_outbound_ +=
      std::min(outbound - mean_outbound_, mean_outbound_ + kUsualSpread) / kProbesInMean;
  mean_outbound_ = std::min(mean_outbound_, 2 * longest + kUsualSpread);
}

// Drift makes an empty direction look as if it had a queue. So one that has looked very nearly
// empty within the last second is taken to have been so.
void QueueGauge::follow_drift(Queues latest) {
  constexpr Duration kMostDriftInASecond = 100us;
  shortest_ = {std::min(shortest_.inbound, latest.inbound),
               std::min(shortest_.outbound, latest.outbound)};
  if (heard_ % (1s / kProbeInterval) != 0 || !empty_outbound_delay_) return;
  const auto [in, out] = std::exchange(shortest_, {Duration::max(), Duration::max()});
  if (std::min(in, out) <= kMostDriftInASecond) *empty_outbound_delay_ += out < in ? out : -in;
}

Duration QueueGauge::standing_inbound() const {
  const MutexLock lock(mutex_);
  return std::ranges::min(recent_, {}, &Queues::inbound).inbound;
}

Duration QueueGauge::mean_outbound() const {
  const MutexLock lock(mutex_);
  return mean_outbound_;
}

}  // namespace caravan
