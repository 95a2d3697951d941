#pragma once

// Takes the source away at a drain's deadline, and finds out which VMs have lived.

#include <absl/synchronization/notification.h>

#include <atomic>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "lab/bench/work_kept.h"

namespace caravan {

struct Survival {
  using Names = std::vector<std::string>;

  bool source_killed = false;  // Or else the drain ended first.
  std::optional<Duration> forecast_after;
  Names called_in_time;  // By the first forecast.
  Names saved;
  Names lost;
  Names called_in_time_and_lost;
  // The saved VMs' footprint as the drain began, over what the link could carry by the deadline.
  std::optional<double> useful_share;
};

class PowerCut {
 public:
  PowerCut(const Testbed& testbed, Instant at);
  ~PowerCut() { (void)call_off(); }

  // From a moment before the source's processes die.
  bool has_begun() const { return begun_; }
  // If that comes too late, it gives every VM's steps just before the cut.
  std::optional<Result<StepCounts>> call_off();

 private:
  absl::Notification called_off_;
  std::atomic<bool> begun_ = false;
  std::optional<Result<StepCounts>> last_steps_;
  std::thread thread_;
};

// Sorts the VMs of a drain by whether the testbed still has them. It fails if one that its `last`
// status gave as moved is lost (P12).
Status count_survivors(const Testbed& testbed, const api::Migration& last, Survival& survival);

}  // namespace caravan
