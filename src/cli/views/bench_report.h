#pragma once

// A benchmark's result, for programs and for people.

#include <string>

#include "base/json/json.h"
#include "cli/scenario_flags.h"
#include "lab/bench/options.h"
#include "lab/bench/result.h"

namespace caravan {

Json bench_json(const ScenarioFlags& flags, const BenchOptions& options, const BenchResult& result);

// Such as "lumenfield at scale 1/16, seed 7".
std::string bench_title(const ScenarioFlags& flags, const Scenario& scenario);
// Its last line has the main figures, unless the run failed.
std::string bench_text(const ScenarioFlags& flags, const BenchOptions& options,
                       const BenchResult& result);

}  // namespace caravan
