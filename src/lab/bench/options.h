#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "hypervisor/simulated/scenario/scenario.h"
#include "lab/bench/weather.h"
#include "proto/model.pb.h"

namespace caravan {

// A client that is beside one host reaches the other over the link between them.
enum class ClientPlace { kApart, kSource, kDestination };

// Paths other than `scratch` may be empty.
struct BenchOptions {
  Scenario scenario;  // With its scale, seed and link settled.
  double scale = 1;
  std::filesystem::path content_file;
  api::MigrationOptions migration;
  Duration etcd_round_trip{};
  std::vector<Spell> weather;
  ClientPlace clients = ClientPlace::kApart;
  std::optional<uint64_t> source_free_bytes;  // In place of the scenario's cap.
  bool insecure = false;

  std::filesystem::path programs;  // The directory of another build, whose agents to run.
  std::filesystem::path scratch;   // A directory for the cluster's state.
  std::filesystem::path store;     // A directory for the source's frames, in place of memory.
  std::filesystem::path timeline;  // A CSV file to write.
  std::filesystem::path logs;      // A directory to leave the daemons' logs in.
};

}  // namespace caravan
