// The shim is preloaded into stock QEMU. Apart from disk_bounce.cc and an Anchor's thread, it is
// one thread, which does for the keeper the few things that a process can do only to itself.

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>
#include <span>

#include "hypervisor/qemu/shim/orders.h"
#include "hypervisor/qemu/shim/seal.h"

namespace caravan::qemu {
namespace {

constexpr size_t kPage = 4096;
// Above what Debian and systemd give to people, services and containers.
constexpr uid_t kFirstUser = 0x7000'0000;

// QEMU exports its functions, for its own modules.
template <typename Result, typename... Args>
Result call_qemu(const char* name, Args... args) {
  const auto function = reinterpret_cast<Result (*)(Args...)>(::dlsym(RTLD_DEFAULT, name));
  return function != nullptr ? function(args...) : Result{};
}

class Shim {
 public:
  int64_t obey(const Order& order) {
    const std::span runs(order.runs.data(), order.count);
    switch (order.kind) {
      case Order::kFindRam:
        return find_ram();
      case Order::kMap:
        return map(runs);
      case Order::kLeaveRoot:
        return become_user(kFirstUser + ::getpid()) ? 0 : -1;
      case Order::kSeal:
        return ::close(kArenaFd) == 0 && filter_system_calls() ? 0 : -1;
      case Order::kDrop:
        return drop(runs);
      case Order::kAdvanceClock:
        return advance_clock(order.clock_ns);
      case Order::kAllowLoad:
        return allow_load();
    }
    return -1;
  }

 private:
  int64_t find_ram() {
    void* const block = call_qemu<void*>("qemu_ram_block_by_name", "ram");
    if (block == nullptr) return -1;
    ram_ = call_qemu<std::byte*>("qemu_ram_get_host_addr", block);
    ram_bytes_ = call_qemu<size_t>("qemu_ram_get_used_length", block);
    return reinterpret_cast<int64_t>(ram_);
  }

  int64_t map(std::span<const Order::Run> runs) const {
    const auto over = [](std::byte* at, size_t bytes, int file, size_t offset) {
      return ::mmap(at, bytes, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_NORESERVE,
                    file, static_cast<off_t>(offset)) == at;
    };
    if (runs.empty() && !over(ram_, ram_bytes_, kRamFd, 0)) return -1;
    for (const auto& [page, count, frame] : runs) {
      if (!over(ram_ + page * kPage, count * kPage, kArenaFd, frame * kPage)) return -1;
    }
    return 0;
  }

  int64_t drop(std::span<const Order::Run> runs) const {
    for (const Order::Run& run : runs) {
      if (::madvise(ram_ + run.page * kPage, run.count * kPage, MADV_DONTNEED) != 0) return -1;
    }
    return 0;
  }

  // While a guest is stopped, QEMU keeps its clock and its count of cycles as two numbers at the
  // start of `timers_state`. No call sets them, so they are found by their values.
  static int64_t advance_clock(int64_t to_ns) {
    constexpr size_t kWords = 8;
    auto* const state = static_cast<int64_t*>(::dlsym(RTLD_DEFAULT, "timers_state"));
    const auto clock = call_qemu<int64_t>("cpu_get_clock");
    const auto cycles = call_qemu<int64_t>("cpu_get_ticks");
    if (state == nullptr || clock <= 0 || to_ns <= clock) return clock;
    const double cycles_per_ns = static_cast<double>(cycles) / static_cast<double>(clock);
    const std::span words(state, kWords);
    std::ranges::replace(
        words, cycles,
        cycles + static_cast<int64_t>(static_cast<double>(to_ns - clock) * cycles_per_ns));
    std::ranges::replace(words, clock, to_ns);
    return call_qemu<int64_t>("cpu_get_clock");
  }

  // xen-load-devices-state ends by unregistering migration's "yank" instance, and aborts if there
  // is none.
  static int64_t allow_load() {
    struct {
      int type = 2;  // YANK_INSTANCE_TYPE_MIGRATION
      char* name = nullptr;
    } instance;
    return call_qemu<bool>("yank_register_instance", &instance, nullptr) ? 0 : -1;
  }

  std::byte* ram_ = nullptr;
  size_t ram_bytes_ = 0;
};

void* serve(void*) {
  Shim shim;
  for (Order order; ::recv(kShimFd, &order, sizeof order, 0) > 0;) {
    errno = ENOSYS;
    int64_t answer = shim.obey(order);
    if (answer < 0) answer = -errno;
    ::send(kShimFd, &answer, sizeof answer, MSG_NOSIGNAL);
  }
  ::_exit(1);  // The keeper has died.
}

void* do_nothing(void*) {
  for (;;) ::sleep(UINT_MAX);
}

void start_thread(const char* name, void* (*work)(void*)) {
  pthread_t thread{};
  if (::pthread_create(&thread, nullptr, work, nullptr) != 0) ::_exit(1);
  ::pthread_setname_np(thread, name);
}

// To catch the kernel's faults, as KVM needs, takes root or leave to open /dev/userfaultfd. Without
// either it catches those of user mode, which are all that TCG makes.
void catch_faults() {
  constexpr int kFlags = O_CLOEXEC | O_NONBLOCK;
  auto faults = static_cast<int>(::syscall(SYS_userfaultfd, kFlags));
  if (faults < 0) {
    const int device = ::open("/dev/userfaultfd", O_RDWR | O_CLOEXEC);
    faults = ::ioctl(device, USERFAULTFD_IOC_NEW, kFlags);
    ::close(device);
  }
  if (faults < 0)
    faults = static_cast<int>(::syscall(SYS_userfaultfd, kFlags | UFFD_USER_MODE_ONLY));
  ::dup3(faults, kFaultsFd, O_CLOEXEC);
  ::close(faults);
}

[[gnu::constructor]] void start() {
  catch_faults();
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // An agent that has restarted is no ancestor, and Yama would not let it read the guest's pages.
  ::prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  // QEMU takes its signals through a descriptor, so no other thread may.
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  start_thread("caravan-shim", serve);
  start_thread(kAnchorThread, do_nothing);
  // A terminal sends these to the agent's whole group, and they are meant for the agent.
  for (const int signal : {SIGHUP, SIGINT}) ::sigaddset(&before, signal);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace
}  // namespace caravan::qemu
