#pragma once

// One measured and verified drain.

#include <functional>
#include <string>

#include "lab/bench/options.h"
#include "lab/bench/result.h"

namespace caravan {

struct BenchObserver {
  std::function<void(const std::string&)> on_stage;
  std::function<void(const api::Migration&)> on_status;
};

// Whether the options make sense, and the machine has the memory. It starts nothing.
Status check_feasible(const BenchOptions& options);

// An error means that there are no figures. Call it from a process's only thread, under a reaper.
Result<BenchResult> run_benchmark(const BenchOptions& options, const BenchObserver& observer);

}  // namespace caravan
