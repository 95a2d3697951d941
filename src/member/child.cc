#include "member/child.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/process.h"
#include "base/socket.h"

namespace caravan::member {
namespace {

constexpr Duration kGrace = 3s;  // In which a leader hands over to another.

// A variable could open a port, loosen the peers' TLS, or send their traffic to a proxy.
std::vector<char*> environment_without_settings() {
  std::vector<char*> kept;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const absl::string_view name(*variable, std::string_view(*variable).find('='));
    if (!absl::StartsWith(name, "ETCD") && !absl::EndsWithIgnoreCase(name, "_proxy") &&
        name != "NOTIFY_SOCKET") {
      kept.push_back(*variable);
    }
  }
  kept.push_back(nullptr);
  return kept;
}

}  // namespace

// posix_spawn cannot ask for a signal at the parent's death.
Result<Child> Child::start(std::vector<std::string> command, const std::filesystem::path& directory,
                           int kept, bool quiet) {
  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const std::vector<char*> environment = environment_without_settings();
  ASSIGN_OR_RETURN(const Fd nowhere, open_file("/dev/null", O_WRONLY));
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return os_error("cannot start {}", command[0]);
  const Fd failures(ends[0]);
  Fd childs_end(ends[1]);
  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return os_error("cannot start {}", command[0]);
  if (pid == 0) {
    sigset_t none;
    ::sigemptyset(&none);
    ::sigprocmask(SIG_SETMASK, &none, nullptr);
    ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    if (quiet) ::dup2(nowhere.get(), STDERR_FILENO);
    ::dup2(STDERR_FILENO, STDOUT_FILENO);
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent &&
        ::fcntl(kept, F_SETFD, 0) == 0 && ::chdir(directory.c_str()) == 0) {
      ::execvpe(arguments[0], arguments.data(), environment.data());
    }
    const int cause = errno;
    ::_exit(::write(childs_end.get(), &cause, sizeof cause) > 0 ? 1 : 2);
  }
  childs_end = Fd();
  if (int cause = 0; ::read(failures.get(), &cause, sizeof cause) > 0) {
    wait_for_exit(pid);
    return error(Code::kFailedPrecondition,
                 "cannot start {}: {}; a member needs the packages etcd-server and etcd-client",
                 command[0], std::generic_category().message(cause));
  }
  ASSIGN_OR_RETURN(Fd ended, watch_process(pid));
  return Child(pid, std::move(ended));
}

Child::~Child() {
  if (!ended_) return;
  ::kill(pid_, SIGTERM);
  if (!wait_for(ended(), POLLIN, kGrace)) kill();
  wait();
}

void Child::kill() const { ::kill(pid_, SIGKILL); }

int Child::wait() {
  ended_ = Fd();
  return wait_for_exit(pid_);
}

}  // namespace caravan::member
