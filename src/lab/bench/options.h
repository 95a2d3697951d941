#pragma once

#include <filesystem>

#include "base/clock.h"
#include "hypervisor/simulated/scenario/scenario.h"
#include "proto/model.pb.h"

namespace caravan {

// Paths other than `scratch` may be empty.
struct BenchOptions {
  Scenario scenario;  // With its scale, seed and link settled.
  double scale = 1;
  std::filesystem::path content_file;
  api::MigrationOptions migration;
  Duration etcd_round_trip{};
  bool insecure = false;

  std::filesystem::path scratch;   // A directory for the cluster's state.
  std::filesystem::path store;     // A directory for the source's frames, in place of memory.
  std::filesystem::path timeline;  // A CSV file to write.
  std::filesystem::path logs;      // A directory to leave the daemons' logs in.
};

}  // namespace caravan
