#include "lab/bench/reaper.h"

#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>

#include "base/file.h"
#include "base/insist.h"
#include "base/process.h"
#include "lab/bench/process_stats.h"

namespace caravan {
namespace {

// Gives /proc the numbers of the new PID namespace, which are those that the agents will report.
bool mount_own_proc() {
  return ::unshare(CLONE_NEWNS) == 0 &&
         ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0 &&
         ::mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr) == 0;
}

// Orphans become the reaper's children, so each round reaches one generation further.
void kill_descendants() {
  do {
    const auto children = children_of(::getpid());
    for (const pid_t child : children) ::kill(child, SIGKILL);
    for (const pid_t child : children) ::waitpid(child, nullptr, 0);
  } while (::waitpid(-1, nullptr, WNOHANG) >= 0);
}

int wait_for_either(const Fd& caller, pid_t worker) {
  const Fd ended = watch_process(worker).value_or(Fd());
  std::array<pollfd, 2> either{{{caller.get(), POLLIN}, {ended.get(), POLLIN}}};
  insist("wait for the benchmark", [&] { return ::poll(either.data(), either.size(), -1) >= 0; });
  ::kill(worker, SIGKILL);
  return wait_for_exit(worker);
}

// Returns only in the worker, or on failure.
Status run_reaper(const Fd& caller, const std::vector<std::filesystem::path>& scratch) {
  ::setsid();
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (::getpid() == 1 && !mount_own_proc()) return os_error("cannot mount /proc");
  const pid_t worker = ::fork();
  if (worker < 0) return os_error("cannot start a process");
  if (worker == 0) return ok();

  const int code = wait_for_either(caller, worker);
  kill_descendants();
  std::error_code ignored;
  for (const auto& directory : scratch) std::filesystem::remove_all(directory, ignored);
  ::_exit(code);
}

}  // namespace

Status continue_under_reaper(const std::vector<std::filesystem::path>& scratch) {
  ASSIGN_OR_RETURN(const Fd caller, watch_process(::getpid()));
  ::unshare(CLONE_NEWPID);  // Refused without the privilege, and the reaper manages without.

  std::fflush(nullptr);
  const pid_t reaper = ::fork();
  if (reaper < 0) return os_error("cannot start a process");
  if (reaper == 0) return run_reaper(caller, scratch);
  ::_exit(wait_for_exit(reaper));
}

}  // namespace caravan
