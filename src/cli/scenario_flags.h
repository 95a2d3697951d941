#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "hypervisor/simulated/scenario/scenario.h"

namespace caravan {

struct ScenarioFlags {
  std::string file;
  ScenarioOptions options;
  std::string content_file;
};

// FILE, --scale, --seed and --content-file. Parsing fills `flags`, which must outlive it.
void add_scenario_flags(CLI::App& command, ScenarioFlags& flags);

}  // namespace caravan
