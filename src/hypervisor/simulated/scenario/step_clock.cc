#include "hypervisor/simulated/scenario/step_clock.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/random.h"

namespace caravan {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Less than one step in thirty years is none, which keeps every other time finite.
double effective(double rate) { return rate < 1e-9 ? 0 : rate; }

}  // namespace

StepClock::StepClock(const WorkloadSpec& spec)
    : reads_per_s_(effective(spec.reads_per_s)),
      writes_per_s_(effective(spec.writes_per_s)),
      max_steps_(spec.max_steps),
      burst_(spec.burst),
      stretched_cycle_(burst_.every_s + burst_.for_s * (burst_.factor - 1)),
      phase_(burst_.every_s * to_fraction(hash_text("burst", spec.guest_seed()))),
      stretched_phase_(stretch(phase_)) {}

double StepClock::read_time(uint64_t n) const {
  return reads_per_s_ == 0 ? kInfinity : static_cast<double>(n) / reads_per_s_;
}

double StepClock::write_time(uint64_t n) const {
  if (writes_per_s_ == 0) return kInfinity;
  return unstretch(stretched_phase_ + static_cast<double>(n) / writes_per_s_) - phase_;
}

uint64_t StepClock::steps_due(uint64_t from_step, double seconds) const {
  if (reads_per_s_ + writes_per_s_ == 0 || seconds <= 0) return 0;
  const double start = time_of_step(from_step);
  const auto due = static_cast<uint64_t>(std::llround(steps_by(start + seconds) - steps_by(start)));
  return max_steps_ == 0 ? due : std::min(due, max_steps_ - std::min(from_step, max_steps_));
}

double StepClock::steps_by(double time) const {
  return reads_per_s_ * time + writes_per_s_ * (stretch(phase_ + time) - stretched_phase_);
}

double StepClock::time_of_step(uint64_t step) const {
  double early = 0;
  double late = std::min(read_time(step), write_time(step));
  for (int i = 0; i < std::numeric_limits<double>::digits; ++i) {
    const double middle = (early + late) / 2;
    (steps_by(middle) < static_cast<double>(step) ? early : late) = middle;
  }
  return late;
}

double StepClock::stretch(double time) const {
  if (burst_.every_s == 0) return time;
  const double cycles = std::floor(time / burst_.every_s);
  const double rest = time - cycles * burst_.every_s;
  return cycles * stretched_cycle_ + rest + std::min(rest, burst_.for_s) * (burst_.factor - 1);
}

double StepClock::unstretch(double stretched) const {
  if (burst_.every_s == 0) return stretched;
  const double cycles = std::floor(stretched / stretched_cycle_);
  const double rest = stretched - cycles * stretched_cycle_;
  const double bursting = std::min(rest / burst_.factor, burst_.for_s);
  return cycles * burst_.every_s + rest - bursting * (burst_.factor - 1);
}

}  // namespace caravan
