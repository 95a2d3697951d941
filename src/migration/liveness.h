#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"
#include "migration/protocol/timing.h"
#include "proto/wire.pb.h"

namespace caravan {

// One end of the exchange of heartbeats, which shows that the peer lives and measures the round
// trip. Neither end ever reads the other's clock: it only hands its readings back.
class Liveness {
 public:
  explicit Liveness(Instant now) : began_at_(now), heard_at_(now) {}

  void fill(wire::Heartbeat& heartbeat, Instant now) const {
    heartbeat.set_sent_ns(now.time_since_epoch().count());
    heartbeat.set_echo_ns(peer_sent_ns_);
    heartbeat.set_held_ns((now - heard_at_).count());
  }

  void hear(const wire::Heartbeat& heartbeat, Instant now) {
    heard_at_ = now;
    peer_sent_ns_ = heartbeat.sent_ns();
    const Instant echoed{Duration(heartbeat.echo_ns())};
    if (echoed <= echoed_ || echoed > now) return;
    echoed_ = echoed;
    first_answer_at_ = std::min(first_answer_at_, now);
    const Duration held = std::clamp(Duration(heartbeat.held_ns()), Duration::zero(), now - echoed);
    const Duration taken = now - echoed - held;
    latest_ = taken;
    shortest_ = std::min(shortest_.value_or(taken), taken);
    slowest_ = std::max(slowest_ - slowest_ / kHeartbeatsRemembered, taken);
  }

  // Only an answer shows life. A heartbeat may have been held up on its way, and outlived its
  // sender.
  Duration unanswered_for(Instant now) const { return now - std::max(echoed_, began_at_); }
  // The shortest seen, which is that of an empty link.
  Duration round_trip() const { return shortest_.value_or(Duration::zero()); }
  // The first round trip may have met an outage, so a path counts as short until a second is over.
  Duration proven_round_trip() const {
    return echoed_ >= first_answer_at_ ? round_trip() : Duration::zero();
  }
  Duration latest_round_trip() const { return latest_; }
  // Of the last few seconds, with whatever queues, losses and busy hosts have added.
  Duration slowest_round_trip() const { return slowest_; }

 private:
  static constexpr int kHeartbeatsRemembered = 5s / kTickInterval;

  Instant began_at_;
  Instant heard_at_;
  Instant echoed_{};  // When our newest heartbeat that the peer has answered was sent.
  Instant first_answer_at_ = kNever;
  int64_t peer_sent_ns_ = 0;
  std::optional<Duration> shortest_;
  Duration slowest_{};
  Duration latest_{};
};

}  // namespace caravan
