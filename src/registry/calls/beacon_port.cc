#include "registry/calls/beacon_port.h"

#include <endian.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/notifier.h"
#include "base/own_address.h"
#include "base/random.h"
#include "base/socket.h"
#include "base/threads.h"
#include "security/dialling.h"

namespace caravan {
namespace {

struct Datagram {
  std::array<char, 8> kind = {'c', 'a', 'r', 'a', 'v', 'a', 'n', '1'};
  uint64_t host = 0;  // In network order.
};

Fd socket_for(Endpoint address) {
  const int family = address.is_ipv6() ? AF_INET6 : AF_INET;
  return Fd(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// The way to one member's URL, which may have several addresses.
class Way {
 public:
  explicit Way(HostPort member) : member_(std::move(member)) {}

  void send(const Datagram& beacon) {
    if (Clock::now() >= next_look_) look_up();
    for (auto& [socket, address] : ends_)
      ::sendto(socket.get(), &beacon, sizeof beacon, 0, address.get(), address.size);
  }

 private:
  void look_up() {
    const std::vector<Endpoint> found = addresses_of(member_);
    if (!found.empty()) ends_.clear();
    for (const Endpoint address : found) {
      Fd socket = socket_for(address);
      if (!socket) continue;
      if (const auto source = source_towards(address, own_addresses().calls))
        leave_from(socket.get(), *source).IgnoreError();
      ends_.emplace_back(std::move(socket), address.to_sockaddr());
    }
    next_look_ = Clock::now() + (ends_.empty() ? 10s : 300s);
  }

  HostPort member_;
  std::vector<std::pair<Fd, SocketAddress>> ends_;
  Instant next_look_{};
};

}  // namespace

std::jthread send_beacons(uint64_t host, const std::vector<HostPort>& members) {
  return own_thread([host, members](const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "beacon");
    Notifier ending;
    const std::stop_callback end(stop, [&] { ending.close(); });
    std::vector<Way> ways(members.begin(), members.end());
    // Hosts that began together drift apart, and none stays in step with a member's pauses.
    for (Duration early{}; true; early = Duration(to_range(fresh_seed(), 100ms / 1ns))) {
      for (Way& way : ways) way.send({.host = htobe64(host)});
      if (!ending.wait(Beacons::kInterval - early)) return;
    }
  });
}

std::jthread hear_beacons(Fd port, Beacons& beacons) {
  const auto socket = std::make_shared<Fd>(std::move(port));
  return own_thread([socket, &beacons](const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "beacon");
    while (!stop.stop_requested()) {
      Datagram beacon;
      const ssize_t size = ::recv(socket->get(), &beacon, sizeof beacon, MSG_TRUNC);
      if (size == sizeof beacon && beacon.kind == Datagram().kind)
        beacons.hear(be64toh(beacon.host), Clock::now());
      if (size >= 0) continue;
      std::this_thread::sleep_for(2ms);  // So a large fleet wakes this once for many.
      wait_for(socket->get(), POLLIN, 100ms);
    }
  });
}

Result<Fd> open_beacon_port(Endpoint address) {
  constexpr int kBytes = 8 << 20;  // A second of 10,000 hosts, if net.core.rmem_max allows it.
  Fd socket = socket_for(address);
  SocketAddress own = address.to_sockaddr();
  if (!socket || ::bind(socket.get(), own.get(), own.size) != 0)
    return os_error("cannot listen for UDP on {}", address.to_string());
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kBytes, sizeof kBytes);
  return socket;
}

}  // namespace caravan
