#include "agent/spawner.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/socket.h"

namespace caravan {
namespace {

// Starts a program with `descriptors` under the numbers 2, 3 and so on.
Result<int> spawn_with(std::vector<std::string> command, std::span<const int> descriptors) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDWR, 0);
  ::posix_spawn_file_actions_adddup2(&actions, STDIN_FILENO, STDOUT_FILENO);
  const int end = STDERR_FILENO + static_cast<int>(descriptors.size());
  std::vector<Fd> copies;  // Out of the way of the numbers that are being assigned.
  for (int number = STDERR_FILENO; const int descriptor : descriptors) {
    copies.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, end));
    ::posix_spawn_file_actions_adddup2(&actions, copies.back().get(), number++);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&actions, end);

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t none;
  ::sigemptyset(&none);
  ::posix_spawnattr_setsigmask(&attributes, &none);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t pid = 0;
  const int failure =
      ::posix_spawn(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  errno = failure;
  if (failure != 0) return os_error("cannot start {}", command[0]);
  return pid;
}

}  // namespace

Result<ProcessHandle> ProcessHandle::open(int pid) {
  Fd pidfd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!pidfd) return os_error("cannot watch process {}", pid);
  return ProcessHandle(pid, std::move(pidfd));
}

void ProcessHandle::kill() const { ::syscall(SYS_pidfd_send_signal, fd(), SIGKILL, nullptr, 0); }

bool ProcessHandle::exited() const { return wait_for(fd(), POLLIN, 0s); }

bool ProcessHandle::frozen() const {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid_)), status);
  // Its state follows its name, which is in brackets.
  const std::string state = status.substr(status.rfind(')') + 1, 2);
  return state == " T" || state == " t";
}

void ProcessHandle::reap() const {
  while (!wait_for(fd(), POLLIN, 24h)) continue;
  siginfo_t ending{};
  ::waitid(P_PIDFD, fd(), &ending, WEXITED | WNOHANG);
}

Result<ProcessHandle> Spawner::spawn(const std::vector<std::string>& flags,
                                     std::vector<int> descriptors) const {
  std::vector<std::string> command = {program, "--agent", token};
  command.insert(command.end(), flags.begin(), flags.end());
  descriptors.insert(descriptors.begin(), log.get());
  ASSIGN_OR_RETURN(const int pid, spawn_with(std::move(command), descriptors));
  Result<ProcessHandle> process = ProcessHandle::open(pid);
  if (!process.ok()) {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
  return process;
}

}  // namespace caravan
