#include "base/socket.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/number.h"
#include "base/own_address.h"

namespace caravan {
namespace {

Result<Fd> new_socket(Endpoint endpoint) {
  const int family = endpoint.is_ipv6() ? AF_INET6 : AF_INET;
  Fd socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return os_error("cannot open a socket for {}", endpoint.ip());
  const int on = 1;  // Accepted sockets inherit it.
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return socket;
}

// `errno_of` gives `failure` back.
Status cannot_connect(Endpoint endpoint, int failure, const std::string& why = "") {
  Status status = error(Code::kUnavailable, "cannot connect to {}: {}", endpoint.to_string(),
                        why.empty() ? std::generic_category().message(failure) : why);
  with_errno(failure, "").ForEachPayload([&](auto type, const auto& payload) {
    status.SetPayload(type, payload);
  });
  return status;
}

Result<Fd> begin_connecting(Endpoint endpoint, std::optional<Endpoint> source,
                            std::string_view congestion_control) {
  ASSIGN_OR_RETURN(Fd socket, new_socket(endpoint));
  if (source) RETURN_IF_ERROR(leave_from(socket.get(), *source));
  if (!congestion_control.empty()) use_congestion_control(socket.get(), congestion_control);
  SocketAddress address = endpoint.to_sockaddr();
  if (::connect(socket.get(), address.get(), address.size) != 0 && errno != EINPROGRESS) {
    return cannot_connect(endpoint, errno);
  }
  return socket;
}

bool wait_for_any(std::span<pollfd> requests, Instant deadline) {
  while (true) {
    const Duration left = std::max(deadline - Clock::now(), Duration::zero());
    const timespec limit{.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
    const int ready = ::ppoll(requests.data(), requests.size(), &limit, nullptr);
    if (ready >= 0 || errno != EINTR) return ready > 0;
  }
}

}  // namespace

Result<PortRange> PortRange::parse(std::string_view text) {
  if (const size_t dash = text.find('-'); dash != std::string_view::npos) {
    const std::optional<uint16_t> first = parse_number<uint16_t>(text.substr(0, dash));
    const std::optional<uint16_t> last = parse_number<uint16_t>(text.substr(dash + 1));
    if (first && last && *first > 0 && *first <= *last) return PortRange{*first, *last};
  }
  return invalid("'{}' is not a range of ports: try one like 16384-32767", text);
}

Result<Fd> reserve_port(Endpoint endpoint) {
  ASSIGN_OR_RETURN(Fd socket, new_socket(endpoint));
  SocketAddress address = endpoint.to_sockaddr();
  if (::bind(socket.get(), address.get(), address.size) != 0)
    return os_error("cannot reserve {}", endpoint.to_string());
  return socket;
}

Result<Fd> listen_on(Endpoint endpoint) {
  ASSIGN_OR_RETURN(Fd socket, new_socket(endpoint));
  const auto allow_reuse = [&] {
    const int yes = 1;
    ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  };
  // Not yet for any free port, or the kernel could pick one that another such socket has bound.
  if (endpoint.port() != 0) allow_reuse();
  SocketAddress address = endpoint.to_sockaddr();
  if (::bind(socket.get(), address.get(), address.size) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return os_error("cannot listen on {}", endpoint.to_string());
  }
  allow_reuse();  // So that its dying connections do not keep a successor from the port.
  return socket;
}

bool use_congestion_control(int socket, std::string_view name) {
  return ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

Result<Fd> connect_to(Endpoint endpoint, Duration timeout, const ConnectOptions& options) {
  constexpr size_t kMostAtOnce = 4;
  const Instant deadline = Clock::now() + timeout;
  const std::optional<Endpoint> source = source_towards(endpoint, options.from);
  std::vector<Fd> sockets;
  do {
    // The first is kept, since the path may be so long that only it has time to be answered.
    if (sockets.size() == kMostAtOnce) sockets.erase(sockets.begin() + 1);
    ASSIGN_OR_RETURN(Fd fresh, begin_connecting(endpoint, source, options.congestion_control));
    sockets.push_back(std::move(fresh));
    std::vector<pollfd> requests;
    for (const Fd& socket : sockets) requests.push_back({.fd = socket.get(), .events = POLLOUT});
    const Instant repeat_at = Clock::now() + options.repeat_every.value_or(timeout);
    if (!wait_for_any(requests, std::min(deadline, repeat_at))) continue;

    const auto answered = std::ranges::find_if(requests, &pollfd::revents);
    int failure = 0;
    socklen_t size = sizeof failure;
    ::getsockopt(answered->fd, SOL_SOCKET, SO_ERROR, &failure, &size);
    if (failure != 0) return cannot_connect(endpoint, failure);
    return std::move(sockets[answered - requests.begin()]);
  } while (Clock::now() < deadline);
  return cannot_connect(
      endpoint, ETIMEDOUT,
      fmt::format("nothing answers {}; the machine is down, or a firewall drops the packets",
                  Endpoint::of_socket(sockets.front()).ip()));
}

Fd accept_from(const Fd& listener) {
  return Fd(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

bool wait_for(int fd, short events, Duration timeout) {
  pollfd request{.fd = fd, .events = events};
  return wait_for_any({&request, 1}, Clock::now() + timeout);
}

}  // namespace caravan
