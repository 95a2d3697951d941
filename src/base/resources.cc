#include "base/resources.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <string>
#include <vector>

#include "base/number.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

using Words = std::vector<std::string>;

std::vector<Words> read_table(const fs::path& path, char separator) {
  std::vector<Words> rows;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) rows.push_back(absl::StrSplit(line, separator));
  return rows;
}

// Empty if the file is missing, or says "max" or -1.
std::optional<uint64_t> read_number(const fs::path& path, size_t column = 0) {
  const std::vector<Words> rows = read_table(path, ' ');
  if (rows.empty() || column >= rows[0].size()) return std::nullopt;
  return parse_number<uint64_t>(rows[0][column]);
}

// Whether a row of mountinfo mounts the hierarchy that a row of cgroup names by its controllers.
bool is_mount_of(const Words& mount, const std::string& controllers) {
  const auto dash = std::ranges::find(mount, "-");
  if (dash - mount.begin() < 5 || mount.end() - dash < 4) return false;
  if (controllers.empty()) return dash[1] == "cgroup2";
  return dash[1] == "cgroup" && (dash[3] + ',').find(',' + controllers + ',') != std::string::npos;
}

// The folders of the process's groups, and of those above them that it can see.
std::vector<fs::path> folders_of(const fs::path& process) {
  std::vector<fs::path> folders;
  const std::vector<Words> mounts = read_table(process / "mountinfo", ' ');
  for (const Words& group : read_table(process / "cgroup", '\n')) {
    const Words fields = absl::StrSplit(group[0], absl::MaxSplits(':', 2));
    for (const Words& mount : mounts) {
      if (fields.size() != 3 || !is_mount_of(mount, fields[1])) continue;
      const fs::path below = fs::path(fields[2]).lexically_relative(mount[3]);
      if (below.empty() || *below.begin() == "..") continue;
      folders.emplace_back(mount[4]);
      for (const fs::path& step : below) folders.push_back(folders.back() / step);
    }
  }
  return folders;
}

template <typename T>
void tighten(std::optional<T>& limit, std::optional<T> other) {
  if (other) limit = std::min(limit.value_or(*other), *other);
}

std::optional<double> ratio(std::optional<uint64_t> quota, std::optional<uint64_t> period) {
  if (!quota || !period) return std::nullopt;
  return static_cast<double>(*quota) / static_cast<double>(*period);
}

unsigned count_processors() {
  std::array<cpu_set_t, 8> allowed{};  // The kernel has room for 8,192.
  ::sched_getaffinity(::getpid(), sizeof(allowed), allowed.data());
  const double count = CPU_COUNT_S(sizeof(allowed), allowed.data());
  const double usable = std::min(count, CgroupLimits::of().processors.value_or(count));
  return std::max(static_cast<unsigned>(std::ceil(usable)), 1U);
}

}  // namespace

CgroupLimits CgroupLimits::of(const fs::path& process) {
  CgroupLimits limits;
  for (const fs::path& folder : folders_of(process)) {
    for (const char* const name : {"memory.max", "memory.high", "memory.limit_in_bytes"})
      tighten(limits.memory_bytes, read_number(folder / name));
    tighten(limits.processors,
            ratio(read_number(folder / "cpu.max"), read_number(folder / "cpu.max", 1)));
    tighten(limits.processors, ratio(read_number(folder / "cpu.cfs_quota_us"),
                                     read_number(folder / "cpu.cfs_period_us")));
  }
  return limits;
}

uint64_t usable_memory_bytes() {
  const auto machine = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  return std::min(machine, CgroupLimits::of().memory_bytes.value_or(machine));
}

unsigned usable_processors() {
  static const unsigned kProcessors = count_processors();
  return kProcessors;
}

}  // namespace caravan
