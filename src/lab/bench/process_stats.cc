#include "lab/bench/process_stats.h"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <optional>

#include "base/process.h"
#include "base/units.h"

namespace caravan {
namespace {

Status gone(pid_t process) { return error(Code::kUnavailable, "process {} has ended", process); }

std::optional<uint64_t> number_after(std::string_view label, const std::string& path) {
  std::ifstream file(path);
  uint64_t value = 0;
  for (std::string word; file >> word;) {
    if (word == label && file >> value) return value;
  }
  return std::nullopt;
}

std::optional<uint64_t> status_field(pid_t process, std::string_view label) {
  return number_after(label, fmt::format("/proc/{}/status", process));
}

}  // namespace

Result<Duration> processor_time(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(process, &clock) != 0 || ::clock_gettime(clock, &time) != 0) {
    return gone(process);
  }
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Result<uint64_t> anonymous_bytes(pid_t process) {
  if (const auto kib = status_field(process, "RssAnon:")) return *kib * kKiB;
  return gone(process);
}

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> children = all_processes().value_or(std::vector<pid_t>());
  std::erase_if(children, [&](pid_t process) {
    return status_field(process, "PPid:") != static_cast<uint64_t>(parent);
  });
  return children;
}

Result<Duration> stolen_time() {
  constexpr int kColumnsBefore = 8;
  std::ifstream file("/proc/stat");
  std::string skipped;
  for (int column = 0; column < kColumnsBefore; ++column) file >> skipped;
  if (double ticks = 0; file >> ticks)
    return from_seconds(ticks / static_cast<double>(::sysconf(_SC_CLK_TCK)));
  return error(Code::kInternal, "/proc/stat does not say how much time was stolen");
}

Result<uint64_t> available_memory_bytes() {
  if (const auto kib = number_after("MemAvailable:", "/proc/meminfo")) return *kib * kKiB;
  return error(Code::kInternal, "/proc/meminfo does not say how much memory is available");
}

}  // namespace caravan
