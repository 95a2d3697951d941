#pragma once

#include <array>
#include <functional>

#include "lab/bench/drain_meter.h"
#include "proto/agent.pb.h"

namespace caravan {

// What one stretch of a prepared copy's life has cost.
struct Stretch {
  Duration time{};
  Traffic traffic;
  std::array<double, 2> processor_seconds{};  // By Testbed::kSource and kDestination.
  api::Migration status;                      // At its end.
};

using OnStatus = std::function<void(const api::Migration&)>;

// Orders a copy for this drain, and returns when that is whole or has ended.
Result<Stretch> make_first_copy(const Testbed& testbed, api::StartMigrationRequest drain,
                                const OnStatus& on_status);
// Then this lets it stand.
Result<Stretch> keep_in_step(const Testbed& testbed, const Stretch& first_copy,
                             const OnStatus& on_status);

}  // namespace caravan
