#pragma once

// A scenario file, checked and scaled. scenarios/README.md defines the format.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "hypervisor/simulated/scenario/workload_spec.h"

namespace caravan {

struct TemplateSpec {
  std::string name;
  uint32_t pages = 0;
  uint64_t seed = 0;  // For TemplatePiece.Generated in proto/agent.proto.
  double zero_fraction = 0;
  bool file_content = false;
  bool on_destination = false;  // The file says so, or a resident there is made from it.
};

struct GuestSet {
  std::string name;
  uint32_t count = 0;
  std::string template_name;  // For clones, the template that they descend from.
  std::string clone_of;       // Empty, or a guest of an earlier set on the same host.
  uint32_t pages = 0;
  bool on_destination = false;
  bool stays = false;
  WorkloadSpec workload;  // Complete but for the guest's name.

  bool moves() const { return !on_destination && !stays; }
  std::string guest_name(uint32_t index) const;
  WorkloadSpec guest(uint32_t index) const;
};

struct Scenario {
  enum class Expect { kCommit, kRefuse, kEither };
  struct Link {
    double mbit = 1000;  // 0 is unshaped.
    double rtt_ms = 0;
    double loss_percent = 0;
    double reorder_percent = 0;
  };

  uint64_t seed = 1;
  Expect expect = Expect::kCommit;
  Link link;
  // Only whoever starts the hosts needs their caps, so a file may leave them out.
  std::optional<uint64_t> source_memory_bytes;
  std::optional<uint64_t> destination_memory_bytes;
  std::vector<TemplateSpec> templates;
  std::vector<GuestSet> sets;  // Parents come before their clones.

  bool needs_content_file() const;
};

struct ScenarioOptions {
  double scale = 1;
  std::optional<uint64_t> seed;  // Overrides the file's.
};

Result<double> parse_scale(std::string_view text);  // "1/16", "0.25", "1"

// Safe on any bytes. An error names the line.
Result<Scenario> parse_scenario(std::string_view text, const ScenarioOptions& options = {});
Result<Scenario> load_scenario(const std::string& path, const ScenarioOptions& options = {});

}  // namespace caravan
