#include "hypervisor/process/guest_processes.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "base/insist.h"
#include "base/notifier.h"
#include "base/threads.h"
#include "hypervisor/process/instance.h"
#include "hypervisor/process/orphans.h"

namespace caravan {
namespace {

// An event's key is its process's, and this bit for an exit. The upper half of a process's key is
// the descriptor of its doorbell, which stays open until the serving thread has heard of its exit.
constexpr uint64_t kExited = 1;
constexpr int kDoorbellShift = 32;

void reset_doorbell(uint64_t event) {
  if ((event & kExited) == 0) Doorbell::reset(static_cast<int>(event >> kDoorbellShift));
}

class Process final : public GuestProcess {
 public:
  Process(Ringer& ringer, std::shared_ptr<GuestHandles> handles, Endpoint address)
      : ringer_(ringer), handles_(std::move(handles)), address_(address) {}

  // A handover rings several times, and one ring after the last change is enough.
  void ring() override {
    if (ring_due_->exchange(true)) return;
    ringer_.on_release([handles = handles_, due = ring_due_] {
      *due = false;
      handles->to_guest.ring();
    });
  }
  void kill() override { handles_->process.kill(); }
  bool dying() const override { return handles_->process.dying(); }
  int pid() const override { return handles_->process.pid(); }
  Endpoint address() const override { return address_; }

 private:
  Ringer& ringer_;
  std::shared_ptr<GuestHandles> handles_;
  Endpoint address_;
  const std::shared_ptr<std::atomic<bool>> ring_due_ = std::make_shared<std::atomic<bool>>();
};

void unwatch(const Fd& epoll, const GuestHandles& handles) {
  for (const int fd : {handles.from_guest.fd(), handles.process.fd()})
    ::epoll_ctl(epoll.get(), EPOLL_CTL_DEL, fd, nullptr);
}

}  // namespace

GuestProcesses::GuestProcesses(GuestKinds kinds, HostLock& lock, const Arena& arena,
                               const Spawner& spawner, GuestPorts& ports)
    : ProcessBackend(std::move(kinds)),
      lock_(lock),
      arena_(arena),
      spawner_(spawner),
      ports_(ports) {
  insist("watch the VMs", [&] { return bool{epoll_ = Fd(::epoll_create1(EPOLL_CLOEXEC))}; });
}

Result<std::unique_ptr<GuestProcess>> GuestProcesses::start_process(const std::shared_ptr<Vm>& vm) {
  Result<GuestPorts::Listener> listener;
  Result<GuestHandles> handles;
  lock_.unlocked([&, copies = take_newcomers(), id = vm->metadata().id,
                  port = vm->output().address().port(),
                  saved_port = vm->saved ? vm->saved->address.port() : uint16_t{0}] {
    if (saved_port != 0) listener = ports_.listen_again(saved_port);
    if (!listener.ok())
      listener = port == 0 ? ports_.listen(id, copies) : ports_.listen_again(port);
    handles = listener.ok() ? spawn(*vm, listener->socket) : listener.status();
    if (!handles.ok() && port != 0)
      spdlog::warn("VM {} gets no new process yet: {}", vm->name(), message_of(handles.status()));
  });
  RETURN_IF_ERROR(handles.status());
  const auto started = std::make_shared<GuestHandles>(*std::move(handles));
  auto process = watch(vm, started, Endpoint::of_socket(listener->socket), listener->lease);
  if (!process.ok()) {
    started->process.kill();
    lock_.unlocked([&] { started->process.reap(); });
  }
  return process;
}

Status GuestProcesses::adopt(Orphans& orphans, Hypervisor& hypervisor) {
  for (Orphans::Guest& guest : std::exchange(orphans.guests, {})) {
    const std::shared_ptr<Vm> vm = take_over(hypervisor, std::move(*guest.region));
    if (!vm) continue;
    const Endpoint address = vm->output().address();
    const auto handles = std::make_shared<GuestHandles>(std::move(guest.handles));
    ASSIGN_OR_RETURN(auto process, watch(vm, handles, address, ports_.lease(address.port())));
    ProcessGuest::of(*vm).attach(std::move(process));
    ProcessGuest::of(*vm).listen_at(ports_.address(address.port()));
  }
  if (!hypervisor.vms().empty()) spdlog::info("adopted {} VMs", hypervisor.vms().size());
  hypervisor.finish_adoption();
  return ok();
}

Result<GuestHandles> GuestProcesses::spawn(const Vm& vm, const Fd& listener) const {
  ASSIGN_OR_RETURN(Doorbell to_guest, Doorbell::create());
  ASSIGN_OR_RETURN(Doorbell from_guest, Doorbell::create());
  ASSIGN_OR_RETURN(const ProcessHandle agent, ProcessHandle::open(::getpid()));
  const int region = ProcessGuest::of(vm).region().fd();
  ASSIGN_OR_RETURN(const HostClaim::Share share, spawner_.claim.share_for(region));
  // In the order of GuestFd.
  std::vector<int> descriptors = {arena_.frames_file().fd(),
                                  arena_.ledger_file().fd(),
                                  region,
                                  to_guest.fd(),
                                  from_guest.fd(),
                                  listener.get(),
                                  agent.fd()};
  std::ranges::copy(share.descriptors(), std::back_inserter(descriptors));
  ASSIGN_OR_RETURN(ProcessHandle process,
                   spawner_.spawn(kind_of(vm.execution().boot()).command(), {"--vm", vm.name()},
                                  std::move(descriptors)));
  return GuestHandles{std::move(process), std::move(to_guest), std::move(from_guest), share.cohort};
}

Result<std::unique_ptr<GuestProcess>> GuestProcesses::watch(
    const std::shared_ptr<Vm>& vm, const std::shared_ptr<GuestHandles>& handles, Endpoint address,
    GuestPorts::Lease port) {
  const uint64_t key =
      static_cast<uint64_t>(handles->from_guest.fd()) << kDoorbellShift | (next_key_ += 2);
  for (const auto& [fd, tag] : {std::pair(handles->from_guest.fd(), key),
                                std::pair(handles->process.fd(), key | kExited)}) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = tag}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0) continue;
    const Status failure = os_error("cannot watch the process of VM {}", vm->name());
    unwatch(epoll_, *handles);
    return failure;
  }
  watched_[key] = {vm, handles, std::move(port)};
  return std::make_unique<Process>(ringer_, handles, address);
}

void GuestProcesses::serve(Hypervisor& hypervisor) {
  ::pthread_setname_np(::pthread_self(), "guests");
  std::array<epoll_event, 64> events{};
  Notifier aged;
  const std::jthread trimmer = own_thread([&aged, &store = hypervisor.store()] {
    ::pthread_setname_np(::pthread_self(), "trim");
    // A store file's space goes back under frames_lock, whose waiters need time to wake.
    const Duration pause = DiskSpace::needed_by(store.arena()) ? 100us : 0us;
    while (aged.wait(1h)) {
      while (store.trim_some()) std::this_thread::sleep_for(pause);
    }
  });
  const Locked locked(lock_);
  for (Instant next_tick = Clock::now();;) {
    const bool untidy = hypervisor.tidy_some();
    if (untidy) lock_.yield();
    int count = 0;
    lock_.unlocked([&] {
      const auto wait = std::chrono::ceil<std::chrono::milliseconds>(next_tick - Clock::now());
      count = ::epoll_wait(epoll_.get(), events.data(), events.size(),
                           untidy ? 0 : std::max(0, static_cast<int>(wait.count())));
      for (int i = 0; i < count; ++i) reset_doorbell(events[i].data.u64);
    });
    for (int i = 0; i < count; ++i) dispatch(hypervisor, events[i].data.u64);
    if (Clock::now() >= next_tick) {
      hypervisor.tick();
      tick_kinds(hypervisor);
      // Memory goes back in longer runs once its neighbours have been freed too.
      if (!untidy || !hypervisor.dismantling()) lock_.on_release([&aged] { aged.signal(); });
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
    if (vm) hypervisor.guest_signalled(*vm);
    return;
  }

  watched_.erase(found);
  unwatch(epoll_, *handles);
  handles->process.reap();
  if (!vm) return;
  if (vm->metadata().standing != Standing::kGone)
    spdlog::warn("the process of VM {} has died", vm->name());
  report_exit(hypervisor, *vm);
}

}  // namespace caravan
