#pragma once

// Keeps a link full and its queue empty, so that what is urgent is not stuck behind bulk.
//
// Left alone, TCP fills whatever queue there is. On a short path the receiver prevents that by
// offering a window only a little larger than what the path holds. The kernel's acknowledgements
// then clock the sender at exactly the link's rate: nobody has to guess that rate, and a thread
// that is scheduled late costs nothing. On a long path the queue is small beside the round trip,
// and loss is the greater danger, so it is left to BBR.

#include <cstdint>

#include "base/clock.h"

namespace caravan {

// For the receiving end of a bulk stream.
class WindowLimiter {
 public:
  explicit WindowLimiter(int socket);

  // `opposite_bytes_per_s` is the bulk that goes the other way. Its queue holds up this stream's
  // acknowledgements, so this stream needs as large a window to get its due.
  void received(double opposite_bytes_per_s, Instant now);

 private:
  void sample(Instant now);

  int socket_;
  Duration round_trip_;
  double least_window_bytes_;
  Instant since_{};
  uint64_t bytes_ = 0;
  double peak_bytes_per_s_ = 0;
  uint32_t out_of_order_ = 0;
  Instant lossy_until_{};
  // A queue that stays long despite a small window is somebody else's, and would starve this
  // stream.
  Instant queue_last_short_;
  Instant competing_until_{};
};

}  // namespace caravan
