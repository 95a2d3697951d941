#include "lab/bench/pinger.h"

#include <netinet/ip_icmp.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/threads.h"
#include "lab/bench/statistics.h"

namespace caravan {
namespace {

constexpr Duration kInterval = 5ms;

// The kernel fills in the identifier and the checksum.
struct Echo {
  icmphdr header{.type = ICMP_ECHO};
  timespec sent_at{};
};

Duration since_epoch(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

}  // namespace

Result<std::unique_ptr<Pinger>> Pinger::start(const Node& from, const Node& to) {
  std::unique_ptr<Pinger> pinger(new Pinger);
  ASSIGN_OR_RETURN(const Endpoint target, Endpoint::parse(to.ip + ":0"));
  RETURN_IF_ERROR(from.space->run("echo $(id -g) $(id -g) > /proc/sys/net/ipv4/ping_group_range"));
  RETURN_IF_ERROR(from.space->visit([&] {
    constexpr int kOn = 1;
    SocketAddress address = target.to_sockaddr();
    const int socket = ::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP);
    pinger->socket_ = Fd(socket);
    const bool ready = socket >= 0 &&
                       ::setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &kOn, sizeof kOn) == 0 &&
                       ::connect(socket, address.get(), address.size) == 0;
    return ready ? ok() : os_error("cannot ping {}", to.ip);
  }));
  pinger->thread_ = own_thread(std::bind_front(&Pinger::run, pinger.get()));
  return pinger;
}

void Pinger::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    send();
    std::this_thread::sleep_for(kInterval);
    while (receive()) {
    }
  }
}

void Pinger::send() {
  Echo echo;
  ::clock_gettime(CLOCK_REALTIME, &echo.sent_at);  // The clock of the kernel's timestamps.
  ::send(socket_.get(), &echo, sizeof echo, 0);
  ++sent_;
}

bool Pinger::receive() {
  Echo echo;
  iovec data{&echo, sizeof echo};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (::recvmsg(socket_.get(), &message, 0) != sizeof echo) return false;
  timespec answered_at{};
  std::memcpy(&answered_at, control.data() + CMSG_LEN(0), sizeof answered_at);
  round_trips_ms_.push_back(to_milliseconds(since_epoch(answered_at) - since_epoch(echo.sent_at)));
  return true;
}

Pings Pinger::finish() {
  thread_ = {};
  return {quantile(round_trips_ms_, 0.5), quantile(round_trips_ms_, 0.99), sent_,
          round_trips_ms_.size()};
}

}  // namespace caravan
