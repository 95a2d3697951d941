#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"
#include "migration/timing.h"
#include "proto/wire.pb.h"

namespace caravan {

// One end of the exchange of pulses, which shows liveness, measures the round trip and carries the
// lease. Neither end ever reads the other's clock: it only hands its readings back.
class Heartbeat {
 public:
  explicit Heartbeat(Instant now) : began_at_(now), all_streams_at_(now), heard_at_(now) {}

  void note_silence(Duration of_quietest_stream) { silence_ = of_quietest_stream; }

  void fill(wire::Pulse& pulse, Instant now) const {
    pulse.set_sent_ns(now.time_since_epoch().count());
    pulse.set_echo_ns(peer_sent_ns_);
    pulse.set_held_ns((now - heard_at_).count());
    pulse.set_silence_ns(silence_.count());
  }

  // An answer to a pulse may grant a lease. If so, there is none once a stream has been silent for
  // the limit, however long this end's own verdict takes.
  void hear(const wire::Pulse& pulse, Instant now, bool answers_grant) {
    note_echo(pulse, now);
    if (answers_grant && now - all_streams_at_ > kSilenceLimit) return;
    heard_at_ = now;
    peer_sent_ns_ = pulse.sent_ns();
  }

  // Only an answer shows life. A pulse may have been held up on its way, and outlived its sender.
  // And it shows the link to work only until one of its streams stalled: a cut may come before the
  // peer has given up on that.
  bool silent(Instant now) const {
    return now - std::clamp(echoed_, began_at_, all_streams_at_ + kIdleStream) > kSilenceLimit;
  }
  // When the peer's newest pulse arrived: no earlier than it was sent.
  Instant heard_at() const { return heard_at_; }
  // When our newest pulse that the peer has answered was sent: no later than the peer heard it.
  Instant echoed() const { return echoed_; }
  // The shortest seen, which is that of an empty link.
  Duration round_trip() const { return round_trip_.value_or(Duration::zero()); }

 private:
  void note_echo(const wire::Pulse& pulse, Instant now) {
    const Instant echoed{Duration(pulse.echo_ns())};
    if (echoed <= echoed_ || echoed > now) return;
    echoed_ = echoed;
    const Duration silence = std::max(Duration(pulse.silence_ns()), Duration::zero());
    if (silence < echoed - all_streams_at_) all_streams_at_ = echoed - silence;
    const Duration held = std::clamp(Duration(pulse.held_ns()), Duration::zero(), now - echoed);
    round_trip_ = std::min(round_trip_.value_or(Duration::max()), now - echoed - held);
  }

  Instant began_at_;
  Instant all_streams_at_;  // Every stream has brought the peer something since then.
  Instant heard_at_;
  Instant echoed_{};
  int64_t peer_sent_ns_ = 0;
  Duration silence_{};
  std::optional<Duration> round_trip_;
};

}  // namespace caravan
