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

  // A new link may come up behind the queue that ended the last, and never see the path empty. So
  // the round trip of earlier links stands, until a longer one has proved to be the path's own.
  Liveness for_new_link(Instant now) const {
    Liveness next(now);
    if (shortest_ || earlier_) next.earlier_ = round_trip();
    if (earlier_) next.floor_ = floor_;
    return next;
  }

  void fill(wire::Heartbeat& heartbeat, Instant now) const {
    heartbeat.set_sent_ns(now.time_since_epoch().count());
    heartbeat.set_echo_ns(peer_sent_ns_);
    heartbeat.set_held_ns((now - heard_at_).count());
    if (reading()) heartbeat.set_reading_ns((read_at_ - heard_at_).count());
  }

  // Whether to send a heartbeat at this tick. A hundred a second would fill a narrow path by
  // themselves, so the longer their answers take, the fewer are sent.
  bool beat(Instant now) {
    if (now - beat_at_ < gap(now)) return false;
    beat_at_ = now;
    return true;
  }

  // Some more of a long message has come, behind which the peer's heartbeats wait.
  void read_some(Instant now) { read_at_ = now; }
  Instant read_at() const { return read_at_; }

  void hear(const wire::Heartbeat& heartbeat, Instant now) {
    // A cut is over, and the peer should not have to wait to learn that.
    if (now - heard_at_ > 2 * gap(now)) beat_at_ = {};
    heard_at_ = now;
    peer_sent_ns_ = heartbeat.sent_ns();
    const Instant echoed{Duration(heartbeat.echo_ns())};
    peer_reads_ = heartbeat.reading_ns() > 0;
    if (peer_reads_ && echoed <= now) {
      const Instant since = std::max(echoed, began_at_);
      const Duration later = std::min(Duration(heartbeat.reading_ns()), now - since);
      peer_read_at_ = std::max(peer_read_at_, since + later);
    }
    if (echoed <= echoed_ || echoed > now) return;
    echoed_ = echoed;
    first_answer_at_ = std::min(first_answer_at_, now);
    const Duration held = std::clamp(Duration(heartbeat.held_ns()), Duration::zero(), now - echoed);
    const Duration taken = now - echoed - held;
    latest_ = taken;
    shortest_ = std::min(shortest_.value_or(taken), taken);
    slowest_ = std::max(slowest_ - slowest_ / kHeartbeatsRemembered, taken);
    if (floor_.follow(taken, now) > kPathMemory) earlier_.reset();
  }

  // Only an answer shows life. A heartbeat may have been held up on its way, and outlived its
  // sender.
  Duration unanswered_for(Instant now) const { return now - std::max(echoed_, began_at_); }
  // The link also lives while either end is reading a message that holds the answers up.
  Duration silent_for(Instant now) const {
    return std::min(unanswered_for(now), now - std::max(read_at_, peer_read_at_));
  }
  // The shortest seen, which is that of an empty link.
  Duration round_trip() const {
    const Duration own = shortest_.value_or(earlier_.value_or(Duration::zero()));
    return std::min(own, earlier_.value_or(own));
  }
  // The first round trip may have met an outage, so a path counts as short until a second is over.
  Duration proven_round_trip() const {
    return echoed_ >= first_answer_at_ ? round_trip() : Duration::zero();
  }
  Duration latest_round_trip() const { return latest_; }
  // Of the last few seconds, with whatever queues, losses and busy hosts have added.
  Duration slowest_round_trip() const { return slowest_; }

 private:
  static constexpr int kHeartbeatsRemembered = 5s / kTickInterval;
  // No guest may be lent on a path that has grown until this is over, which must leave it time.
  static constexpr Duration kPathMemory = kPatience / 4;

  // Round trips keep coming back to that of their path, and never fall below it. A queue's wander.
  struct Floor {
    // Returns for how long it has stood.
    Duration follow(Duration taken, Instant now) {
      constexpr Duration kLongestAbsence = 3s;
      const Duration margin = level / 8;
      if (taken < level - margin || now - touched_at > kLongestAbsence) *this = {taken, now, now};
      if (taken <= level + margin) touched_at = now;
      return touched_at - since;
    }

    Duration level{};
    Instant since{};
    Instant touched_at{};
  };

  bool reading() const { return read_at_ > heard_at_; }

  Duration gap(Instant now) const {
    constexpr Duration kUsualQueue = 50ms;
    // Those that wait behind a long message must all have crossed soon after it.
    const Duration longest = peer_reads_ && !reading() ? kSilenceLimit / 3 : 250ms;
    return std::min((unanswered_for(now) - round_trip() - kUsualQueue) / 4, longest);
  }

  Instant began_at_;
  Instant heard_at_;
  Instant echoed_{};  // When our newest heartbeat that the peer has answered was sent.
  Instant first_answer_at_ = kNever;
  Instant beat_at_{};
  Instant read_at_{};
  Instant peer_read_at_{};  // At the earliest, by this clock.
  bool peer_reads_ = false;
  int64_t peer_sent_ns_ = 0;
  std::optional<Duration> shortest_;
  Duration slowest_{};
  Duration latest_{};
  std::optional<Duration> earlier_;
  Floor floor_;
};

}  // namespace caravan
