#pragma once

#include <cstdint>
#include <optional>

#include "migration/policy/tuning.h"

namespace caravan::policy {

// Notices when a backlog does not shrink although pages are being sent.
class Convergence {
 public:
  // Whether it has just had such a *setback*. Over fewer than `least_pages`, chance would decide.
  bool set_back(double backlog, uint64_t pages_sent, Duration at, double least_pages) {
    const Sample last = last_.value_or(Sample{at, backlog, pages_sent});
    const auto sent = static_cast<double>(pages_sent - last.pages_sent);
    const bool over = at - last.at >= kConvergenceWindow && sent >= least_pages;
    last_ = over ? Sample{at, backlog, pages_sent} : last;
    return over && last.backlog - backlog < kLeastGain * sent;
  }

 private:
  struct Sample {
    Duration at;
    double backlog;
    uint64_t pages_sent;
  };

  std::optional<Sample> last_;
};

}  // namespace caravan::policy
