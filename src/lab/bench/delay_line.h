#pragma once

#include <string>
#include <thread>
#include <vector>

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

// The queues of an Ethernet device. The kernel keeps each connection to one of them.
using Tap = std::vector<Fd>;

// Makes a device in the calling thread's network namespace, for a DelayLine to serve. It can be
// moved to another namespace, and it vanishes when its queues are closed.
Result<Tap> create_tap(const std::string& name, size_t queues = 1);

// A long cable between two taps with as many queues, for kernels that have no netem. It delays,
// loses and reorders packets, and leaves the rate to whatever shapes the taps. Each queue has a
// thread.
class DelayLine {
 public:
  // Enough that the threads keep up with a link of this rate.
  static size_t queues_for(double bits_per_s);

  DelayLine(Tap one, Tap other, Impairment impairment);

 private:
  Tap one_;
  Tap other_;
  std::vector<std::jthread> ways_;
};

}  // namespace caravan
