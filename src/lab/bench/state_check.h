#pragma once

#include "lab/bench/client_crowd.h"
#include "lab/bench/page_maps.h"
#include "lab/bench/result.h"
#include "lab/bench/testbed.h"

namespace caravan {

// Pauses the guests, and adds to `result.problems` whatever is wrong with the state that the drain
// left: where each guest is, every page, the sharing structure, and each host's accounts. None of
// it relies on the migration's own audit. An error means that the checks could not be made.
Status check_state(const Testbed& testbed, const Baseline& baseline, const ClientCrowd& clients,
                   BenchResult& result);

}  // namespace caravan
