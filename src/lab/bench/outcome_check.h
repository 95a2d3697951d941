#pragma once

#include "lab/bench/options.h"
#include "lab/bench/result.h"

namespace caravan {

// Adds to `result.problems` whatever is wrong in its figures: an ending that the scenario did not
// expect, a cap that was passed, or a claim of the migration's that the benchmark cannot confirm.
void check_outcome(const BenchOptions& options, BenchResult& result);

}  // namespace caravan
