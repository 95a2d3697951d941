#pragma once

#include <algorithm>

#include "base/clock.h"
#include "hypervisor/simulated/scenario/workload_spec.h"

namespace caravan {

// Moves a guest's StepClock along with real time, in open loop: the clock gets only a little ahead
// of the steps, so a fault or a late wake-up costs nothing and a stall is lost work.
class StepPacer {
 public:
  explicit StepPacer(const WorkloadSpec& spec)
      : tick_s_(std::clamp(kStepsPerTick / (spec.reads_per_s + spec.writes_per_s + 1),
                           kShortestTickS, kLongestTickS)) {}

  // The times of the guest's last and next step say where it is, even after a rollback.
  void advance(Instant now, double last_step_time, double next_step_time) {
    time_ += to_seconds(now - now_);
    // Another host's clock was ahead, and nothing says how long the guest has waited there already.
    if (time_ < last_step_time) time_ = std::max(last_step_time, next_step_time - kLongestTickS);
    time_ = std::min(time_, next_step_time + tick_s_ + kBacklogS);
    now_ = now;
  }

  double time() const { return time_; }
  bool due(double step_time) const { return step_time <= time_; }

  // Steps are taken a tick's worth at a time, because waking up costs more than a step.
  Instant wake_for(double step_time) const {
    if (due(step_time)) return now_;
    return now_ + from_seconds(std::clamp(step_time - time_, tick_s_, kLongestSleepS));
  }

 private:
  static constexpr double kStepsPerTick = 16;
  static constexpr double kShortestTickS = 0.002;
  static constexpr double kLongestTickS = 0.020;
  static constexpr double kBacklogS = 0.010;
  static constexpr double kLongestSleepS = 3600;

  double tick_s_;
  double time_ = 0;
  Instant now_;
};

}  // namespace caravan
