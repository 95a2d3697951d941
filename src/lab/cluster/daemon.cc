#include "lab/cluster/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "base/clock.h"
#include "base/process.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

// A process that is stuck in the kernel outlasts even SIGKILL.
constexpr Duration kLongestExit = 60s;

}  // namespace

Result<Daemon> Daemon::spawn(const std::vector<std::string>& command, const fs::path& directory) {
  RETURN_IF_ERROR(make_folder(directory));
  ASSIGN_OR_RETURN(const Fd log, open_file(directory / "log", O_WRONLY | O_CREAT | O_APPEND));
  const SpawnOptions options{.descriptors = {SpawnOptions::kDevNull, log.get(), log.get()},
                             .directory = directory,
                             .apart = true};
  ASSIGN_OR_RETURN(const pid_t pid, caravan::spawn(command, options));
  Daemon daemon(pid, directory);
  if (!(std::ofstream(directory / "pid") << pid << std::endl)) {
    return os_error("cannot write in {}", directory.string());
  }
  return daemon;
}

std::optional<Daemon> Daemon::adopt(const fs::path& directory) {
  pid_t pid = 0;
  if (!(std::ifstream(directory / "pid") >> pid) || pid <= 1) return std::nullopt;
  Daemon daemon(pid, directory);
  if (daemon.any_process_left()) return daemon;
  daemon.detach();
  return std::nullopt;
}

Daemon::~Daemon() {
  if (pid_ == 0) return;
  const bool was_running = running();
  const Instant deadline = Clock::now() + kLongestExit;
  while (any_process_left() && Clock::now() < deadline) {
    ::kill(-pid_, SIGKILL);
    std::this_thread::sleep_for(10ms);
  }
  // If it is our child and we have just killed it, it is about to be a zombie.
  ::waitpid(pid_, nullptr, was_running && !running() ? 0 : WNOHANG);
}

std::string Daemon::log_tail() const {
  constexpr size_t kLines = 5;
  std::deque<std::string> lines;
  std::ifstream log(directory_ / "log");
  for (std::string line; std::getline(log, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kLines) lines.pop_front();
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

// A zombie has no working directory, and so counts as gone.
bool Daemon::owns(pid_t process) const {
  std::error_code unreadable;
  return ::getpgid(process) == pid_ &&
         fs::equivalent(fmt::format("/proc/{}/cwd", process), directory_, unreadable);
}

bool Daemon::any_process_left() const {
  if (running()) return true;
  const Result<std::vector<pid_t>> all = all_processes();
  return !all.ok() || std::ranges::any_of(*all, [&](pid_t each) { return owns(each); });
}

}  // namespace caravan
