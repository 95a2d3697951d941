#pragma once

#include <thread>
#include <vector>

#include "base/socket.h"
#include "lab/bench/network.h"

namespace caravan {

struct Pings {
  double median_ms = 0;  // These two are of those that were answered.
  double p99_ms = 0;
  uint64_t sent = 0;
  uint64_t answered = 0;
};

// Sends an ICMP echo request every few milliseconds. The far kernel answers, and the near one notes
// when the answer came, so a busy machine adds little to the round trips.
class Pinger {
 public:
  static Result<std::unique_ptr<Pinger>> start(const Node& from, const Node& to);

  Pings finish();

 private:
  Pinger() = default;

  void run(const std::stop_token& stop);
  void send();
  bool receive();

  Fd socket_;
  uint64_t sent_ = 0;  // These two belong to the thread until it ends.
  std::vector<double> round_trips_ms_;
  std::jthread thread_;
};

}  // namespace caravan
