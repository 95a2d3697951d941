#pragma once

#include <cstdint>

#include "hypervisor/simulated/scenario/workload_spec.h"

namespace caravan {

// When each read and write of a guest falls due, in seconds of its own undisturbed running.
//
// A guest takes its steps in this order. Drift and bursts follow this clock too, so a stall delays
// the future without changing it.
class StepClock {
 public:
  explicit StepClock(const WorkloadSpec& spec);

  // The time of the `n`th read or write, counted from 1. It is infinite at a rate of 0.
  double read_time(uint64_t n) const;
  double write_time(uint64_t n) const;

  // The steps that fall due in the `seconds` after a guest has taken `from_step`, within max_steps.
  uint64_t steps_due(uint64_t from_step, double seconds) const;

 private:
  double steps_by(double time) const;
  double time_of_step(uint64_t step) const;
  // Between time since a burst began, and the time that as many writes take without bursts.
  double stretch(double time) const;
  double unstretch(double stretched) const;

  double reads_per_s_;
  double writes_per_s_;
  uint64_t max_steps_;
  Burst burst_;
  double stretched_cycle_;
  double phase_;  // How far into a burst's cycle the guest starts.
  double stretched_phase_;
};

}  // namespace caravan
