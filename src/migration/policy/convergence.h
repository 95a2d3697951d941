#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace caravan {

// Notices when a backlog does not shrink although pages are being sent.
class Convergence {
 public:
  void observe(uint64_t backlog, uint64_t pages_sent, Instant now) {
    constexpr Duration kWindow = 300ms;
    constexpr double kLeastGain = 0.15;  // Of the pages sent.

    if (last_ && now - last_->at < kWindow) return;
    if (last_) {
      const double gain = static_cast<double>(last_->backlog) - static_cast<double>(backlog);
      if (gain < kLeastGain * static_cast<double>(pages_sent - last_->pages_sent)) ++setbacks_;
    }
    last_ = {now, backlog, pages_sent};
  }

  // How many times it has failed to shrink.
  size_t setbacks() const { return setbacks_; }

 private:
  struct Sample {
    Instant at;
    uint64_t backlog;
    uint64_t pages_sent;
  };

  std::optional<Sample> last_;
  size_t setbacks_ = 0;
};

}  // namespace caravan
