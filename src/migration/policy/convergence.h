#pragma once

#include <cstdint>
#include <optional>

#include "migration/policy/tuning.h"

namespace caravan::policy {

// Notices when a backlog does not shrink although pages are being sent.
class Convergence {
 public:
  void observe(double backlog, uint64_t pages_sent, Duration at) {
    if (last_ && at - last_->at < kConvergenceWindow) return;
    if (last_) {
      const auto sent = static_cast<double>(pages_sent - last_->pages_sent);
      if (last_->backlog - backlog < kLeastGain * sent) ++setbacks_;
    }
    last_ = {at, backlog, pages_sent};
  }

  // How many times it has failed to shrink.
  size_t setbacks() const { return setbacks_; }

 private:
  struct Sample {
    Duration at;
    double backlog;
    uint64_t pages_sent;
  };

  std::optional<Sample> last_;
  size_t setbacks_ = 0;
};

}  // namespace caravan::policy
