#pragma once

// Keeps a link full and its queue empty, so that what is urgent is not stuck behind bulk.
//
// Left alone, TCP fills whatever queue there is. On a short path the receiver prevents that by
// offering a window only a little larger than what the path holds. The kernel's acknowledgements
// then clock the sender at exactly the link's rate: nobody has to guess that rate, and a thread
// that is scheduled late costs nothing. What the path holds includes the time that those
// acknowledgements spend in the other direction's queue. On a long path the queue is small beside
// the round trip, and loss is the greater danger, so it is left to BBR.

#include <cstdint>
#include <limits>
#include <optional>

#include "base/clock.h"
#include "migration/transport/queue_gauge.h"

namespace caravan {

// When both directions are full, they share one round trip, and the queue moves wholly to the one
// whose window is the larger for its rate. The other then idles. So one of them must yield: its
// window shrinks while it has a queue, and grows ever faster while it has none.
class Yielder {
 public:
  // Gives the window to offer, from `least_bytes` to `usual_bytes`. Call it about once a probe,
  // with this direction's queue if it has one.
  double window_bytes(double least_bytes, double usual_bytes, std::optional<Duration> queue,
                      Instant now);
  // Whether there is a queue although it has nothing more to yield.
  bool spent() const { return spent_; }

 private:
  bool spent_ = false;
  std::optional<double> shrunk_to_bytes_;
  Instant shrunk_at_{};
};

// A queue that stays long despite a small window is either somebody else's, which would starve this
// stream, or that of a very slow link. Only trying tells which: the window is doubled for as long
// as that raises the rate, and halved otherwise. The queue may have become its own meanwhile, so
// every few seconds it backs down and starts again.
class Contender {
 public:
  // Gives the least window to offer. `usual_bytes` is what would be offered without it.
  double window_bytes(double usual_bytes, std::optional<Duration> long_queue,
                      uint64_t received_bytes, Instant now);

 private:
  double window_bytes_ = 0;  // 0 while it does not contend.
  bool raised_ = false;      // In the last step.
  int steps_ = 0;
  Instant step_at_{};
  Instant rest_until_{};
  uint64_t received_bytes_ = 0;
  double bytes_per_s_ = 0;
  bool queue_was_short_ = true;  // At some time since the last step.
};

// Keeps the drain's own queue under 100 ms on a link that is, or has just become, so slow that even
// a small window is a long queue. It cuts the window to what was lately delivered in a short time.
// A queue that outlasts a few such cuts is somebody else's, and is left alone for a while.
class Ceiling {
 public:
  // Gives the most to offer. `elsewhere` is the rest of the round trip.
  double window_bytes(Duration queue, Duration elsewhere, uint64_t received_bytes, Instant now);

 private:
  static constexpr double kNone = std::numeric_limits<double>::infinity();

  double window_bytes_ = kNone;
  int long_rounds_ = 0;  // In a row.
  Instant round_at_{};
  Instant rest_until_{};
  uint64_t received_bytes_ = 0;
};

// For the receiving end of a bulk stream.
class WindowLimiter {
 public:
  WindowLimiter(int socket, const QueueGauge& gauge, bool yields);

  // Call whenever bytes have been read.
  void tend(Instant now);

 private:
  void sample(Instant now);
  void follow_surge(Duration elapsed);
  void fit_buffer();

  int socket_;
  const QueueGauge& gauge_;
  Duration round_trip_;
  double least_window_bytes_;
  int window_bytes_ = 0;
  int buffer_bytes_ = 0;
  Instant clamped_at_{};
  Instant sampled_at_{};
  uint64_t bytes_ = 0;
  uint64_t bytes_when_clamped_ = 0;
  double peak_bytes_per_s_ = 0;
  uint32_t out_of_order_ = 0;
  Instant lossy_until_{};
  std::optional<Yielder> yielder_;
  Contender contender_;
  Ceiling ceiling_;
};

}  // namespace caravan
