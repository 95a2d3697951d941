#include "control/roll/hook_processes.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/process.h"

namespace caravan {
namespace {

bool has_ended(const Fd& process) {
  pollfd ended{.fd = process.get(), .events = POLLIN};
  return ::poll(&ended, 1, 0) > 0;
}

pid_t parent_of(pid_t process) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line, '\0');
  char state = 0;
  pid_t parent = 0;
  std::istringstream(line.substr(line.rfind(')') + 1)) >> state >> parent;
  return parent;
}

}  // namespace

bool HookProcesses::belongs(pid_t process) const {
  if (::getsid(process) == hook_ || running_.contains(parent_of(process))) return true;
  std::ifstream environment(fmt::format("/proc/{}/environ", process));
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry == mark_) return true;
  }
  return false;
}

// A process is held by its descriptor before it is judged, since its number may pass to another.
bool HookProcesses::look() {
  std::erase_if(running_, [](const auto& entry) { return has_ended(entry.second); });
  const Result<std::vector<pid_t>> all = all_processes();
  if (!all.ok()) return true;  // Some may be left.
  for (bool more = true; std::exchange(more, false);) {
    for (const pid_t process : *all) {
      if (running_.contains(process)) continue;
      Result<Fd> held = watch_process(process);
      if (!held.ok() || !belongs(process) || has_ended(*held)) continue;
      running_[process] = *std::move(held);
      more = true;
    }
  }
  return !running_.empty();
}

void HookProcesses::send(int signal) const {
  for (const auto& [process, held] : running_)
    ::syscall(SYS_pidfd_send_signal, held.get(), signal, nullptr, 0);
}

}  // namespace caravan
