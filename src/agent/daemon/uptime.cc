#include "agent/daemon/uptime.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <fstream>
#include <functional>

#include "agent/daemon/badge.h"
#include "base/number.h"

namespace caravan {
namespace {

constexpr const char* kRunning = "running";
constexpr const char* kStopped = "stopped";

Duration since_boot() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

std::string this_boot() {
  std::string id = "unknown";
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// When the kernel made it, which may be well before it was loaded. 0 if that is not known.
Duration process_began(const std::string& process) {
  constexpr size_t kStartTime = 20;  // Fields after the name, in proc(5).
  std::string line;
  std::getline(std::ifstream("/proc/" + process + "/stat"), line);
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  const int64_t ticks =
      fields.size() > kStartTime ? parse_number<int64_t>(fields[kStartTime]).value_or(0) : 0;
  return ticks * (Duration(1s) / ::sysconf(_SC_CLK_TCK));
}

// A service's descendants inherit the variable, so it must name this very process.
bool is_run_by_systemd() {
  const char* const pid = std::getenv("SYSTEMD_EXEC_PID");
  return pid != nullptr && pid == std::to_string(::getpid());
}

}  // namespace

Uptime::Uptime(const AgentOptions& options)
    : file_(options.state_dir / (options.name + ".up")), under_systemd_(is_run_by_systemd()) {
  if (under_systemd_) {
    host_began_ = machine_began_ = process_began("1");  // A container boots without its kernel.
    return;
  }
  std::string boot;
  int64_t began_ms = 0;
  std::string state;
  const bool noted = std::ifstream(file_) >> boot >> began_ms >> state && boot == this_boot();
  if (noted && began_ms >= 0 && began_ms <= since_boot() / 1ms) last_host_began_ = began_ms * 1ms;
  // A badge shows that there was an agent. If its note has been lost, it counts as stopped.
  const bool died = noted ? state == kRunning : !remembered_badge(options);
  host_began_ = died ? process_began("self") : last_host_began_;
}

// They are in the last agent's process group, which may be spared when this one's is killed.
void Uptime::take_over(const Spawner& spawner, std::vector<ProcessHandle> sentinels) {
  spawner_ = &spawner;
  std::erase_if(sentinels, std::mem_fn(&ProcessHandle::dying));
  if (sentinels.empty()) return;
  found_sentinel_ = true;
  if (!under_systemd_) host_began_ = last_host_began_;
  if (!expect_restart(true).ok()) return;
  for (const ProcessHandle& sentinel : sentinels) sentinel.kill();
}

Result<bool> Uptime::expect_restart(bool expected) {
  const MutexLock lock(mutex_);
  const bool before = sentinel_.has_value();
  if (sentinel_ && (!expected || sentinel_->dying())) {
    sentinel_->kill();
    sentinel_->reap();
    sentinel_.reset();
  }
  if (sentinel_ || !expected || under_systemd_) return sentinel_.has_value() != before;
  ASSIGN_OR_RETURN(ProcessHandle sentinel, spawner_->spawn({"--sentinel"}, {}));
  sentinel_.emplace(std::move(sentinel));
  return true;
}

std::string Uptime::boot() const {
  return this_boot() + "/" + std::to_string(machine_began_ / 1ms);
}

Duration Uptime::of_machine() const { return since_boot() - machine_began_; }
Duration Uptime::of_host() const { return since_boot() - host_began_; }

void Uptime::note_running() const { note(kRunning); }
void Uptime::note_stopped() const { note(kStopped); }

// It need not be durable or atomic: one that is lost or cut short shows no restart.
void Uptime::note(const char* state) const {
  std::ofstream(file_) << this_boot() << ' ' << host_began_ / 1ms << ' ' << state << '\n';
}

}  // namespace caravan
