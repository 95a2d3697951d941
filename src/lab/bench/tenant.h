#pragma once

#include <atomic>
#include <thread>

#include "base/socket.h"
#include "lab/bench/network.h"

namespace caravan {

// Somebody else's TCP flow, with CUBIC. It always has more to send and the kernel paces it, so it
// keeps its rate on a busy machine, and never makes up for what it lost. It dials again after a
// reset. Thread-safe.
class Tenant {
 public:
  // It is idle at first. The nodes must outlive it.
  static Result<std::unique_ptr<Tenant>> start(const Node& from, const Node& to);

  void set_rate(double bits_per_s) { bytes_per_s_ = static_cast<uint64_t>(bits_per_s / 8); }
  uint64_t delivered_bytes() const { return delivered_bytes_; }

 private:
  Tenant() = default;

  void send(const std::stop_token& stop);
  void receive(const std::stop_token& stop);

  Fd listener_;
  std::atomic<uint64_t> bytes_per_s_ = 0;
  std::atomic<uint64_t> delivered_bytes_ = 0;
  std::jthread sender_;
  std::jthread receiver_;
};

}  // namespace caravan
