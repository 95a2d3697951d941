#include "hypervisor/simulated/guest/signal_forwarder.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <numeric>
#include <set>
#include <thread>
#include <vector>

#include "base/process.h"
#include "base/socket.h"

namespace caravan {
namespace {

// A signal to a group reaches all of its members in one system call.
constexpr Duration kOneSignal = 100ms;

// The parent, unless that is no longer the agent.
class Agent {
 public:
  bool ending() const { return !pidfd_ || is_dying(pid_) || wait_for(pidfd_.get(), POLLIN, 0s); }

 private:
  const pid_t pid_ = ::getppid();
  const Fd pidfd_ = ::getpgid(pid_) == ::getpgrp() ? watch_process(pid_).value_or(Fd()) : Fd();
};

bool killed(pid_t child) {
  siginfo_t ending{};
  ::waitid(P_PID, child, &ending, WEXITED | WNOHANG | WNOWAIT);
  return ending.si_pid == child ? ending.si_code != CLD_EXITED : is_dying(child);
}

bool group_was_killed(const Agent& agent, const std::array<pid_t, 2>& witnesses) {
  for (const Instant deadline = Clock::now() + kOneSignal;; std::this_thread::sleep_for(1ms)) {
    const bool late = Clock::now() > deadline;
    if (agent.ending() && std::ranges::all_of(witnesses, killed)) return true;
    if (late) return false;
  }
}

}  // namespace

// SIGSTOP and SIGKILL cannot be caught, but a parent is told of them. So children stay in the group
// to witness its signals, and the parent leaves the group and passes them on. There are two, to
// tell a signal to the group from one to a single process.
Status run_signal_forwarder(int count) {
  for (int signal = 1; signal < NSIG; ++signal)
    std::signal(signal, signal == SIGCHLD ? SIG_DFL : SIG_IGN);
  std::vector<int> processes(count);
  std::iota(processes.begin(), processes.end(), STDERR_FILENO + 1);
  const Agent agent;
  std::array<pid_t, 2> witnesses{};
  for (pid_t& witness : witnesses) {
    witness = ::fork();
    if (witness < 0) return os_error("cannot start the forwarder");
    if (witness > 0) continue;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (const int process : processes) {
      while (!wait_for(process, POLLIN, 24h)) continue;
    }
    return ok();
  }

  ::setsid();
  const auto forward = [&](int signal) {
    for (const int process : processes)
      ::syscall(SYS_pidfd_send_signal, process, signal, nullptr, 0);
  };
  std::set<pid_t> stopped;
  siginfo_t event{};
  while (::waitid(P_ALL, 0, &event, WEXITED | WSTOPPED | WCONTINUED | WNOWAIT) == 0) {
    const pid_t witness = event.si_pid;
    if (event.si_code != CLD_STOPPED && event.si_code != CLD_CONTINUED) break;
    event = {};
    ::waitid(P_PID, witness, &event, WSTOPPED | WCONTINUED | WNOHANG);
    if (event.si_code == CLD_STOPPED) {
      stopped.insert(witness);
      if (stopped.size() == witnesses.size()) forward(SIGSTOP);
    } else if (event.si_code == CLD_CONTINUED) {
      stopped.erase(witness);
      forward(SIGCONT);
    }
  }
  if (group_was_killed(agent, witnesses)) forward(SIGKILL);
  return ok();
}

}  // namespace caravan
