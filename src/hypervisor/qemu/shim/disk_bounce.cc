// QEMU has the kernel copy a disk's bytes straight between its socket and the guest's RAM. Without
// privilege a userfaultfd does not catch the kernel's faults, and the call would fail at the first
// page that is protected or missing. So these two stand in for the C library's, and on that one
// socket do the copying in user mode. It is a stream, so QEMU expects them to do only a part.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "hypervisor/qemu/shim/orders.h"

namespace caravan::qemu {
namespace {

// QEMU calls from small stacks, and may call from several threads.
thread_local std::array<std::byte, size_t{64} << 10> buffer;

// Pairs the message's first bytes with the buffer's, and gives how many that were.
size_t pair_up(const msghdr& message, size_t most, auto visit) {
  size_t done = 0;
  for (const iovec& part : std::span(message.msg_iov, message.msg_iovlen)) {
    const size_t count = std::min(part.iov_len, most - done);
    visit(part.iov_base, buffer.data() + done, count);
    done += count;
  }
  return done;
}

ssize_t send_bounced(const msghdr& message, int flags) {
  const size_t bytes = pair_up(message, buffer.size(), [](void* theirs, void* ours, size_t count) {
    std::memcpy(ours, theirs, count);
  });
  return ::send(kDiskFd, buffer.data(), bytes, flags);
}

ssize_t receive_bounced(msghdr& message, int flags) {
  const size_t wanted = pair_up(message, buffer.size(), [](void*, void*, size_t) {});
  const ssize_t bytes = ::recv(kDiskFd, buffer.data(), wanted, flags);
  if (bytes < 0) return bytes;
  pair_up(message, bytes,
          [](void* theirs, void* ours, size_t count) { std::memcpy(theirs, ours, count); });
  message.msg_controllen = 0;
  message.msg_flags = 0;
  return bytes;
}

}  // namespace
}  // namespace caravan::qemu

extern "C" ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  return fd == caravan::qemu::kDiskFd ? caravan::qemu::send_bounced(*message, flags)
                                      : ::syscall(SYS_sendmsg, fd, message, flags);
}

extern "C" ssize_t recvmsg(int fd, msghdr* message, int flags) {
  return fd == caravan::qemu::kDiskFd ? caravan::qemu::receive_bounced(*message, flags)
                                      : ::syscall(SYS_recvmsg, fd, message, flags);
}
