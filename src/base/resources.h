#pragma once

// How much of the machine this process may use. Its control groups can allow less than there is.

#include <cstdint>
#include <filesystem>
#include <optional>

namespace caravan {

// The tightest limits on a process's control groups and on those above them, of either version.
struct CgroupLimits {
  // `process` is its folder in /proc.
  static CgroupLimits of(const std::filesystem::path& process = "/proc/self");

  std::optional<uint64_t> memory_bytes;
  std::optional<double> processors;
};

// Swap does not count.
uint64_t usable_memory_bytes();
// By the process's affinity and its quota, as they were at the first call.
unsigned usable_processors();

}  // namespace caravan
