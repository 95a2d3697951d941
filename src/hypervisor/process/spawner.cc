#include "hypervisor/process/spawner.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "base/process.h"
#include "base/socket.h"

namespace caravan {

Result<ProcessHandle> ProcessHandle::open(int pid) {
  ASSIGN_OR_RETURN(Fd pidfd, watch_process(pid));
  return ProcessHandle(pid, std::move(pidfd));
}

void ProcessHandle::kill() const { ::syscall(SYS_pidfd_send_signal, fd(), SIGKILL, nullptr, 0); }

// A commit asks this of every guest several times, with the host's lock, and /proc is slow. The
// kernel refuses to release the memory of a process unless it is dying and dumps no core.
bool ProcessHandle::dying() const {
  rlimit core{};
  const bool dumps_no_core =
      ::prlimit(pid_, RLIMIT_CORE, nullptr, &core) == 0 && core.rlim_cur == 1;
  if (dumps_no_core && ::syscall(SYS_process_mrelease, fd(), 0) != 0 && errno == EINVAL)
    return false;
  // The pidfd comes last, since the number may be another process's once this one has exited.
  return is_dying(pid_) || wait_for(fd(), POLLIN, 0s);
}

void ProcessHandle::reap() const {
  while (!wait_for(fd(), POLLIN, 24h)) continue;
  siginfo_t ending{};
  ::waitid(P_PIDFD, fd(), &ending, WEXITED | WNOHANG);
}

Result<ProcessHandle> Spawner::spawn(std::vector<std::string> command,
                                     const std::vector<std::string>& role,
                                     std::vector<int> descriptors) const {
  command.insert(command.begin() + 1, role.begin(), role.end());
  command.insert(command.begin() + 1, {"--agent", claim.badge()});
  descriptors.insert(descriptors.begin(),
                     {SpawnOptions::kDevNull, SpawnOptions::kDevNull, log.get()});
  ASSIGN_OR_RETURN(const int pid, launcher.spawn(std::move(command), std::move(descriptors)));
  Result<ProcessHandle> process = ProcessHandle::open(pid);
  if (!process.ok()) {
    ::kill(pid, SIGKILL);
    wait_for_exit(pid);
  }
  return process;
}

}  // namespace caravan
