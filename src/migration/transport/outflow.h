#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "migration/transport/path.h"

namespace caravan {

// Tells a path that keeps losing packets from one that lost many at once, as in a cut. Each look
// counts only so many losses for the packets that were delivered since the last.
class LossCounter {
 public:
  // Whether the path is lossy.
  bool look(const tcp_info& info);

 private:
  uint32_t resent_ = 0;
  uint32_t delivered_ = 0;
  uint32_t lost_ = 0;
};

// Looks after the sending end of one connection.
//
// On a short path it uses CUBIC, and leaves the queue to the receiver's WindowLimiter. On a long or
// lossy one it uses BBR, which shrugs off random loss. But BBR all but stops for 200 ms whenever it
// has not seen its shortest round trip for 10 s, and every lent guest would stall with it. So it is
// started afresh before then, held to the rate that it had found. And a BBR that has had little to
// send learns of a faster link only slowly, so it is started afresh when it falls behind, too.
class Outflow {
 public:
  explicit Outflow(int socket);

  // Call at least twice a second. A stream that carries little would be slow to find out that the
  // path is lossy, so whichever does sets `lossy_path` for the rest.
  void tend(Instant now, std::atomic<bool>& lossy_path);
  // The link probably carries this much. Call it before each message.
  void catch_up(double link_bytes_per_s, Instant now);
  // Keeps only a few milliseconds of bytes waiting in the socket, at this rate.
  void limit_unsent(double bytes_per_s);
  // How soon an idle stream must carry something. The answer to a packet that follows a lost one
  // has that sent again at once, without the kernel's timer.
  Duration longest_idle(Duration usual) const;
  // Whether bytes are waiting for the link.
  bool backed_up() const;

 private:
  void use_bbr(Instant since);
  void restart_bbr(uint64_t most_bytes_per_s, Instant now);

  int socket_;
  Duration round_trip_;
  std::optional<Duration> own_timeout_;  // If the kernel's cannot be shortened.
  int unsent_limit_ = 0;
  LossCounter losses_;
  Instant look_for_loss_at_{};
  Instant restart_at_ = kNever;
  Instant release_at_ = kNever;
  Instant clear_at_{};  // When nothing was last seen waiting.
  Instant caught_up_at_{};
};

}  // namespace caravan
