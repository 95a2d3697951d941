#include "lab/bench/process_stats.h"

#include <unistd.h>

#include <ctime>
#include <filesystem>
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

// A column of /proc/stat or of /proc/PID/stat, which count in clock ticks. The first is 0.
std::optional<Duration> ticks_in(const std::string& path, int column) {
  std::ifstream file(path);
  std::string skipped;
  for (int i = 0; i < column; ++i) file >> skipped;
  if (double ticks = 0; file >> ticks)
    return from_seconds(ticks / static_cast<double>(::sysconf(_SC_CLK_TCK)));
  return std::nullopt;
}

Result<Duration> time_of_machine(int column) {
  if (const auto time = ticks_in("/proc/stat", column)) return *time;
  return error(Code::kInternal, "/proc/stat does not say what the processors have done");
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

Result<Duration> kernel_time(pid_t process) {
  if (const auto time = ticks_in(fmt::format("/proc/{}/stat", process), 14)) return *time;
  return gone(process);
}

std::map<pid_t, Duration> queued_times(pid_t process) {
  std::map<pid_t, Duration> times;
  std::error_code ended;
  for (std::filesystem::directory_iterator each(fmt::format("/proc/{}/task", process), ended), end;
       each != end; each.increment(ended)) {
    std::ifstream file(each->path() / "schedstat");
    if (int64_t running_ns = 0, queued_ns = 0; file >> running_ns >> queued_ns)
      times[std::stoi(each->path().filename())] = Duration(queued_ns);
  }
  return times;
}

uint64_t disk_bytes(pid_t process) {
  const std::string path = fmt::format("/proc/{}/io", process);
  return number_after("read_bytes:", path).value_or(0) +
         number_after("write_bytes:", path).value_or(0);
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

Result<Duration> stolen_time() { return time_of_machine(8); }

Result<Duration> idle_time() { return time_of_machine(4); }

Result<uint64_t> available_memory_bytes() {
  if (const auto kib = number_after("MemAvailable:", "/proc/meminfo")) return *kib * kKiB;
  return error(Code::kInternal, "/proc/meminfo does not say how much memory is available");
}

}  // namespace caravan
