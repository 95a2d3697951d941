// Preloaded into QEMU, this stands for an attacker who has taken that over: it makes any system
// call that a test asks for. Its other end is tests/cluster/harness/puppet.py.
//
// It can also turn parts of the seal off, which shows that an attack would otherwise succeed.

#include <dlfcn.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <string_view>

namespace {

constexpr long kCopy = -1;  // In place of a system call: memcpy.

// It comes from the test, and goes back with the result in place of the number.
struct {
  long number;
  std::array<long, 6> arguments;
  std::array<char, 4096> scratch;
} call;

int strings = -1;

void* pointer(long address) {
  return reinterpret_cast<void*>(address);  // NOLINT(performance-no-int-to-ptr)
}

void* obey(void*) {
  const pid_t self = ::getpid();
  call.number = reinterpret_cast<long>(call.scratch.data());
  while (::write(strings, &call, sizeof call) > 0 && ::read(strings, &call, sizeof call) > 0) {
    const auto [a, b, c, d, e, f] = call.arguments;
    if (call.number == kCopy) {
      std::memcpy(pointer(a), pointer(b), c);
      call.number = 0;
    } else if (call.number = ::syscall(call.number, a, b, c, d, e, f); call.number < 0) {
      call.number = -errno;
    }
    if (::getpid() != self) ::_exit(0);
  }
  return nullptr;
}

[[gnu::constructor]] void start() {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  std::string_view(::secure_getenv("PUPPET_SOCKET")).copy(address.sun_path, 100);
  strings = ::socket(AF_UNIX, SOCK_SEQPACKET, 0);
  if (::connect(strings, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) return;
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_t thread{};
  ::pthread_create(&thread, nullptr, obey, nullptr);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

template <typename... Args>
int unless_off(const char* function, Args... args) {
  if (std::strstr(::secure_getenv("PUPPET_OFF"), function) != nullptr) return 0;
  return reinterpret_cast<int (*)(Args...)>(::dlsym(RTLD_NEXT, function))(args...);
}

}  // namespace

extern "C" int seccomp_load(void* rules) { return unless_off("seccomp_load", rules); }

extern "C" int setresuid(uid_t ruid, uid_t euid, uid_t suid) noexcept {
  return unless_off("setresuid", ruid, euid, suid);
}

extern "C" int setresgid(gid_t rgid, gid_t egid, gid_t sgid) noexcept {
  return unless_off("setresgid", rgid, egid, sgid);
}
