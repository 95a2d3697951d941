#pragma once

#include <array>
#include <fstream>
#include <map>

#include "lab/bench/testbed.h"
#include "lab/bench/time_table.h"

namespace caravan {

// What one agent used during a drain. Its guests are other processes, and are not included.
struct AgentUsage {
  double cores = 0;
  Duration processor_time{};
  uint64_t peak_anonymous_bytes = 0;  // Its bookkeeping.
  uint64_t peak_store_bytes = 0;      // The arena's real size.
};

// Watches a drain from outside, through the kernel. Peaks are the highest that any sample saw.
class DrainMeter {
 public:
  // Takes the first sample, and begins the timeline if the options name a file for it.
  static Result<DrainMeter> start(const Testbed& testbed);

  // Takes a sample, and adds a row to the timeline.
  Status record(const api::Migration& status, Duration longest_wait);

  // These are from the first sample to the last.
  Traffic traffic() const;
  AgentUsage usage_of(size_t host) const;
  double stolen_cores() const;
  const Course& course() const { return course_; }

 private:
  struct AgentSample {
    Duration processor_time;
    Duration kernel_time;
    std::map<pid_t, Duration> queued_times;
    uint64_t disk_bytes;
    uint64_t anonymous_bytes;
    uint64_t store_bytes;
  };
  struct Sample {
    Instant at;
    Traffic traffic;
    std::array<AgentSample, 2> agents;
    Duration stolen{};
    Duration idle{};
  };

  explicit DrainMeter(const Testbed& testbed) : testbed_(testbed) {}

  Result<Sample> take_sample(const api::Migration& status) const;
  Moment moment_of(const Sample& sample) const;
  void write_row(const api::Migration& status, Duration longest_wait);

  const Testbed& testbed_;
  Sample first_;
  Sample last_;
  std::array<AgentUsage, 2> peaks_;
  Course course_;
  std::ofstream timeline_;
  bool has_header_ = false;
};

}  // namespace caravan
