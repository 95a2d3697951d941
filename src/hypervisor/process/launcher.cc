#include "hypervisor/process/launcher.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <future>

#include "base/check.h"
#include "base/process.h"
#include "base/threads.h"

namespace caravan {
namespace {

constexpr int kThreads = 4;
constexpr size_t kMostDescriptors = 64;

struct Order {
  std::vector<std::string> command;
  std::vector<int> descriptors;
  std::promise<Result<pid_t>> child;
  std::atomic<bool> given = false;  // It publishes the rest, which the socket does not.
};

// The address of an order, and its descriptors.
struct Envelope {
  Order* order = nullptr;
  iovec data{&order, sizeof(void*)};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMostDescriptors * sizeof(int))> rights{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = rights.data(),
                .msg_controllen = rights.size()};
};

// A launching thread goes to the kernel directly, since a sanitizer would take its descriptors for
// those with the same numbers in the other threads.
void close_from(int first, int last = -1, unsigned flags = 0) {
  insist("close descriptors", [&] { return ::syscall(SYS_close_range, first, last, flags) == 0; });
}

Result<pid_t> carry_out(Envelope& envelope) {
  Order& order = *envelope.order;
  if ((envelope.header.msg_flags & MSG_CTRUNC) != 0)
    return with_errno(EMFILE, "cannot start " + order.command[0]);
  const unsigned char* received = CMSG_DATA(CMSG_FIRSTHDR(&envelope.header));
  for (int& descriptor : order.descriptors) {
    if (descriptor == SpawnOptions::kDevNull) continue;
    std::memcpy(&descriptor, std::exchange(received, received + sizeof(int)), sizeof(int));
    // Above the numbers that the child gives them, or `spawn` would make and close such copies.
    descriptor = ::fcntl(descriptor, F_DUPFD_CLOEXEC, order.descriptors.size());
    if (descriptor < 0) return os_error("cannot start {}", order.command[0]);
  }
  return spawn(std::move(order.command), {std::move(order.descriptors)});
}

void serve(int shared_socket, std::promise<void> apart) {
  constexpr int kSocket = STDERR_FILENO + 1;
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  ::pthread_setname_np(::pthread_self(), "launch");
  close_from(shared_socket + 1, -1, CLOSE_RANGE_UNSHARE);
  if (shared_socket != kSocket)
    insist("move a socket", [&] { return ::syscall(SYS_dup3, shared_socket, kSocket, 0) >= 0; });
  close_from(kSocket + 1);
  apart.set_value();
  while (true) {
    Envelope envelope;
    long bytes = 0;
    insist("wait for a process to start", [&] {
      bytes = TEMP_FAILURE_RETRY(::syscall(SYS_recvmsg, kSocket, &envelope.header, 0));
      return bytes >= 0;
    });
    if (bytes == 0) return;
    CHECK(envelope.order->given.load());
    Result<pid_t> child = carry_out(envelope);
    close_from(kSocket + 1);
    // The order may be gone as soon as it has its answer.
    std::promise<Result<pid_t>> answer = std::move(envelope.order->child);
    answer.set_value(std::move(child));
  }
}

}  // namespace

Result<Launcher> Launcher::start() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return os_error("cannot make a pair of sockets");
  const Fd theirs(ends[1]);
  for (int i = 0; i < kThreads; ++i) {
    std::promise<void> apart;
    const std::future<void> is_apart = apart.get_future();
    own_thread([&] { serve(theirs.get(), std::move(apart)); }).detach();
    is_apart.wait();
  }
  return Launcher(Fd(ends[0]));
}

Result<pid_t> Launcher::spawn(std::vector<std::string> command,
                              std::vector<int> descriptors) const {
  std::vector<int> sent = descriptors;
  std::erase(sent, SpawnOptions::kDevNull);
  // One that inherits a descriptor for each guest has nothing to gain.
  if (sent.empty() || sent.size() > kMostDescriptors)
    return caravan::spawn(std::move(command), {std::move(descriptors)});

  Order order{std::move(command), std::move(descriptors)};
  Envelope envelope{&order};
  const size_t bytes = sent.size() * sizeof(int);
  envelope.header.msg_controllen = CMSG_SPACE(bytes);
  cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.header);
  *rights = {.cmsg_len = CMSG_LEN(bytes), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), sent.data(), bytes);
  std::future<Result<pid_t>> child = order.child.get_future();
  order.given = true;
  if (TEMP_FAILURE_RETRY(::sendmsg(socket_.get(), &envelope.header, MSG_NOSIGNAL)) < 0)
    return os_error("cannot start {}", order.command[0]);
  return child.get();
}

}  // namespace caravan
