#include "agent/guest_processes.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <vector>

namespace caravan {
namespace {

// An event's key is its process's, and this bit for an exit.
constexpr uint64_t kExited = 1;

class Process final : public GuestProcess {
 public:
  Process(std::shared_ptr<GuestHandles> handles, Endpoint address)
      : handles_(std::move(handles)), address_(address) {}

  void ring() override { handles_->to_guest.ring(); }
  void kill() override {
    ::syscall(SYS_pidfd_send_signal, handles_->process.get(), SIGKILL, nullptr, 0);
  }
  int pid() const override { return handles_->pid; }
  Endpoint address() const override { return address_; }

 private:
  std::shared_ptr<GuestHandles> handles_;
  Endpoint address_;
};

// Starts a program with `descriptors` under the numbers 2, 3 and so on. It stays in our process
// group, so that a signal to the group is a crash or a freeze of the whole host.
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

GuestProcesses::GuestProcesses(HostLock& lock, const Arena& arena, Options options)
    : lock_(lock),
      arena_(arena),
      options_(std::move(options)),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  CHECK(epoll_);
}

Result<std::unique_ptr<GuestProcess>> GuestProcesses::launch(const std::shared_ptr<Vm>& vm) {
  ASSIGN_OR_RETURN(const Fd listener, listen_on(options_.host.with_port(vm->address().port())));
  Result<GuestHandles> handles;
  lock_.unlocked([&] { handles = spawn(*vm, listener); });
  RETURN_IF_ERROR(handles.status());
  return watch(vm, *std::move(handles), Endpoint::of_socket(listener));
}

Result<GuestHandles> GuestProcesses::spawn(const Vm& vm, const Fd& listener) const {
  ASSIGN_OR_RETURN(Doorbell to_guest, Doorbell::create());
  ASSIGN_OR_RETURN(Doorbell from_guest, Doorbell::create());
  // Standard error, then in the order of GuestFd.
  const std::array descriptors = {options_.log.get(),
                                  arena_.frames_file().fd(),
                                  arena_.ledger_file().fd(),
                                  vm.region().fd(),
                                  to_guest.fd(),
                                  from_guest.fd(),
                                  listener.get()};
  ASSIGN_OR_RETURN(
      const int pid,
      spawn_with({options_.program, "--agent", options_.token, "--vm", vm.name()}, descriptors));
  Fd process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!process) {
    const Status failure = os_error("cannot watch the process of guest {}", vm.name());
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
    return failure;
  }
  return GuestHandles{pid, std::move(process), std::move(to_guest), std::move(from_guest)};
}

std::unique_ptr<GuestProcess> GuestProcesses::watch(const std::shared_ptr<Vm>& vm,
                                                    GuestHandles handles, Endpoint address) {
  const uint64_t key = next_key_ += 2;
  const auto shared = std::make_shared<GuestHandles>(std::move(handles));
  watched_[key] = {vm, shared};
  for (const auto& [fd, tag] :
       {std::pair(shared->from_guest.fd(), key), std::pair(shared->process.get(), key | kExited)}) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = tag}};
    CHECK(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0);
  }
  return std::make_unique<Process>(shared, address);
}

void GuestProcesses::serve(Hypervisor& hypervisor) {
  ::pthread_setname_np(::pthread_self(), "guests");
  std::array<epoll_event, 64> events{};
  const Locked locked(lock_);
  for (Instant next_tick = Clock::now();;) {
    const bool untidy = hypervisor.tidy_some();
    if (untidy) lock_.yield();
    int count = 0;
    lock_.unlocked([&] {
      const auto wait = std::chrono::ceil<std::chrono::milliseconds>(next_tick - Clock::now());
      count = ::epoll_wait(epoll_.get(), events.data(), events.size(),
                           untidy ? 0 : std::max(0, static_cast<int>(wait.count())));
    });
    for (int i = 0; i < count; ++i) dispatch(hypervisor, events[i].data.u64);
    if (Clock::now() >= next_tick) {
      hypervisor.tick();
      next_tick = Clock::now() + Hypervisor::kTickInterval;
    }
  }
}

void GuestProcesses::dispatch(Hypervisor& hypervisor, uint64_t event) {
  const auto found = watched_.find(event & ~kExited);
  if (found == watched_.end()) return;
  const std::shared_ptr<GuestHandles> handles = found->second.handles;
  const std::shared_ptr<Vm> vm = found->second.vm.lock();
  if ((event & kExited) == 0) {
    handles->from_guest.reset();
    if (vm) hypervisor.guest_rang(*vm);
    return;
  }

  watched_.erase(found);
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, handles->from_guest.fd(), nullptr);
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, handles->process.get(), nullptr);
  siginfo_t ending{};  // One that was adopted is not our child, and init reaps it.
  ::waitid(P_PIDFD, handles->process.get(), &ending, WEXITED | WNOHANG);
  if (!vm) return;
  if (vm->notes().standing != Standing::kGone)
    spdlog::warn("the process of guest {} has died", vm->name());
  hypervisor.guest_exited(*vm);
}

}  // namespace caravan
