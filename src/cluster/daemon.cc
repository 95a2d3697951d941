#include "cluster/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <deque>
#include <fstream>
#include <thread>

#include "base/clock.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

// A process that is stuck in the kernel outlasts even SIGKILL.
constexpr Duration kLongestExit = 60s;

// The child inherits nothing but the environment: no terminal, signal settings or descriptors. One
// that held a pipe of ours open would keep whoever reads it waiting.
Result<pid_t> spawn_in(const fs::path& directory, std::vector<std::string> command) {
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_addchdir_np(&files, directory.c_str());
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "log", O_WRONLY | O_CREAT | O_APPEND,
                                     0600);
  ::posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);

  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t pid = 0;
  const int failure =
      ::posix_spawnp(&pid, arguments[0], &files, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  if (failure == 0) return pid;
  errno = failure;
  return os_error("cannot run {}", command[0]);
}

}  // namespace

Result<Daemon> Daemon::spawn(const std::vector<std::string>& command, const fs::path& directory) {
  std::error_code failure;
  fs::create_directories(directory, failure);
  if (failure) {
    return error(Code::kInternal, "cannot make {}: {}", directory.string(), failure.message());
  }
  ASSIGN_OR_RETURN(const pid_t pid, spawn_in(directory, command));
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
  std::error_code unreadable;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc", unreadable)) {
    const pid_t process = std::atoi(entry.path().filename().c_str());
    if (process > 0 && owns(process)) return true;
  }
  return false;
}

}  // namespace caravan
