#pragma once

// Makes a scenario's templates and guests on a cluster.

#include <filesystem>
#include <string>
#include <vector>

#include "client/client.h"

namespace caravan {

struct Scenario;

struct ApplyOptions {
  std::string source;  // The hosts that play the scenario's two parts.
  std::string destination;
  std::filesystem::path content_file;  // For templates with `content = "file"`.
  bool paused = false;
};

// `scenario` already has its scale and seed. The guests are made paused and then start together.
// Returns them all, in the scenario's order. A failure removes whatever had been made.
Result<std::vector<api::Vm>> apply_scenario(const Client& client, const Scenario& scenario,
                                            const ApplyOptions& options);

}  // namespace caravan
