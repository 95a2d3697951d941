#include "hypervisor/simulated/guest/signal_forwarder.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <numeric>
#include <vector>

#include "base/socket.h"

namespace caravan {

// SIGSTOP and SIGKILL cannot be caught, but a parent is told of them. So a child stays in the group
// to take its signals, and the parent leaves the group and passes them on.
Status run_signal_forwarder(int count) {
  std::vector<int> processes(count);
  std::iota(processes.begin(), processes.end(), STDERR_FILENO + 1);
  const pid_t child = ::fork();
  if (child < 0) return os_error("cannot start the forwarder");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (const int process : processes) {
      while (!wait_for(process, POLLIN, 24h)) continue;
    }
    return ok();
  }

  ::setsid();
  siginfo_t event{};
  while (::waitid(P_PID, child, &event, WEXITED | WSTOPPED | WCONTINUED) == 0 &&
         event.si_code != CLD_EXITED) {
    const int signal = event.si_code == CLD_STOPPED     ? SIGSTOP
                       : event.si_code == CLD_CONTINUED ? SIGCONT
                                                        : SIGKILL;
    for (const int process : processes)
      ::syscall(SYS_pidfd_send_signal, process, signal, nullptr, 0);
  }
  return ok();
}

}  // namespace caravan
