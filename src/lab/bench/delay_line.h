#pragma once

#include <array>
#include <string>
#include <thread>

#include "base/clock.h"
#include "base/file.h"
#include "base/status.h"

namespace caravan {

// What distance does to a link.
struct Impairment {
  // A packet that is reordered takes this much longer than the others.
  static constexpr Duration kLateness = 10ms;

  Duration round_trip{};
  double loss_percent = 0;  // Each way, as is the next.
  double reorder_percent = 0;

  bool any() const { return round_trip > 0s || loss_percent > 0 || reorder_percent > 0; }
};

// Makes an Ethernet device in the calling thread's network namespace, for a DelayLine to serve. It
// can be moved to another namespace, and it vanishes when the descriptor is closed.
Result<Fd> create_tap(const std::string& name);

// A long cable between two taps, for kernels that have no netem. It delays, loses and reorders
// packets, and leaves the rate to whatever shapes the taps. Each way has a thread.
class DelayLine {
 public:
  DelayLine(Fd one_tap, Fd other_tap, Impairment impairment);

 private:
  std::array<Fd, 2> taps_;
  std::array<std::jthread, 2> ways_;
};

}  // namespace caravan
