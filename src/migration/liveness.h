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
  explicit Liveness(Instant now) : began_at_(now), all_streams_at_(now), heard_at_(now) {}

  // `silence` is how long the quietest incoming stream has brought nothing.
  void fill(wire::Heartbeat& heartbeat, Duration silence, Instant now) const {
    heartbeat.set_sent_ns(now.time_since_epoch().count());
    heartbeat.set_echo_ns(peer_sent_ns_);
    heartbeat.set_held_ns((now - heard_at_).count());
    heartbeat.set_silence_ns(silence.count());
  }

  void hear(const wire::Heartbeat& heartbeat, Instant now) {
    heard_at_ = now;
    peer_sent_ns_ = heartbeat.sent_ns();
    const Instant echoed{Duration(heartbeat.echo_ns())};
    if (echoed <= echoed_ || echoed > now) return;
    echoed_ = echoed;
    const Duration silence = std::max(Duration(heartbeat.silence_ns()), Duration::zero());
    if (silence < echoed - all_streams_at_) all_streams_at_ = echoed - silence;
    const Duration held = std::clamp(Duration(heartbeat.held_ns()), Duration::zero(), now - echoed);
    round_trip_ = std::min(round_trip_.value_or(Duration::max()), now - echoed - held);
  }

  // Only an answer shows life. A heartbeat may have been held up on its way, and outlived its
  // sender. And it shows the link to work only until one of its streams stalled: a cut may come
  // before the peer has given up on that.
  bool silent(Instant now) const {
    return now - std::clamp(echoed_, began_at_, all_streams_at_ + kIdleStream) > kSilenceLimit;
  }
  // Stricter: every stream has brought the peer something within the limit.
  bool all_streams_work(Instant now) const { return now - all_streams_at_ <= kSilenceLimit; }
  // The shortest seen, which is that of an empty link.
  Duration round_trip() const { return round_trip_.value_or(Duration::zero()); }

 private:
  Instant began_at_;
  Instant all_streams_at_;  // Every stream has brought the peer something since then.
  Instant heard_at_;
  Instant echoed_{};  // When our newest heartbeat that the peer has answered was sent.
  int64_t peer_sent_ns_ = 0;
  std::optional<Duration> round_trip_;
};

}  // namespace caravan
