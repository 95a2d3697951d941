#pragma once

// What each guest's memory must be, from `caravan-guest --replay`. No agent has a part in it.

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "hypervisor/simulated/guest/replay.h"
#include "lab/bench/options.h"

namespace caravan {

struct TwinMemory {
  std::vector<uint64_t> digests;  // By page. Those of client pages mean nothing.
  std::vector<bool> written;      // By the workload, since its first step.
};

class Twins {
 public:
  // Writes out, under `options.scratch`, the memory that guests are made from and that no seed
  // describes: templates from a file, and the parents of clones.
  static Result<Twins> prepare(const BenchOptions& options);

  // Thread-safe. It may take as much memory as the guest has.
  Result<TwinMemory> replay(const GuestSet& set, uint32_t index, uint64_t steps) const;

 private:
  using Arguments = std::vector<std::string>;
  using Pages = std::vector<ReplayedPage>;

  Status add_template(const TemplateSpec& image, const BenchOptions& options);
  Status add_parent(const GuestSet& set, uint32_t index, const std::filesystem::path& directory);
  Result<Pages> run(const GuestSet& set, uint32_t index, const Arguments& more) const;

  std::map<std::string, Arguments> template_origins_;
  std::map<std::string, Arguments> parent_origins_;
  std::map<std::string, Pages> parents_at_start_;
};

}  // namespace caravan
