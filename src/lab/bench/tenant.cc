#include "lab/bench/tenant.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/threads.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr Duration kCheckInterval = 10ms;
constexpr size_t kChunkBytes = kMiB;

// The buffers are large, so that the flow goes on while these threads wait for a processor.
void enlarge(const Fd& socket, int buffer) {
  constexpr int kBytes = 8 * kMiB;
  ::setsockopt(socket.get(), SOL_SOCKET, buffer, &kBytes, sizeof kBytes);
}

Fd dial(Endpoint address) {
  constexpr std::string_view kCubic = "cubic";
  constexpr linger kDropUnsent{.l_onoff = 1, .l_linger = 0};
  Fd socket = connect_to(address, 100ms).value_or(Fd());
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCubic.data(), kCubic.size());
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &kDropUnsent, sizeof kDropUnsent);
  enlarge(socket, SO_SNDBUFFORCE);
  return socket;
}

}  // namespace

Result<std::unique_ptr<Tenant>> Tenant::start(const Node& from, const Node& to) {
  std::unique_ptr<Tenant> tenant(new Tenant);
  RETURN_IF_ERROR(to.space->visit([&] {
    ASSIGN_OR_RETURN(const Endpoint any_port, Endpoint::parse(to.ip + ":0"));
    ASSIGN_OR_RETURN(tenant->listener_, listen_on(any_port));
    enlarge(tenant->listener_, SO_RCVBUFFORCE);
    tenant->receiver_ = own_thread(std::bind_front(&Tenant::receive, tenant.get()));
    return ok();
  }));
  RETURN_IF_ERROR(from.space->visit([&] {
    tenant->sender_ = own_thread(std::bind_front(&Tenant::send, tenant.get()));
    return ok();
  }));
  return tenant;
}

void Tenant::send(const std::stop_token& stop) {
  const std::vector<char> zeros(kChunkBytes);
  Fd socket;
  while (!stop.stop_requested()) {
    const uint64_t rate = bytes_per_s_;
    if (rate > 0 && !socket) socket = dial(Endpoint::of_socket(listener_));
    if (rate == 0 || !socket) {
      socket = Fd();
      std::this_thread::sleep_for(kCheckInterval);
      continue;
    }
    ::setsockopt(socket.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
    if (wait_for(socket.get(), POLLOUT, kCheckInterval) &&
        ::send(socket.get(), zeros.data(), zeros.size(), MSG_NOSIGNAL) < 0 && errno != EAGAIN) {
      socket = Fd();
    }
  }
}

void Tenant::receive(const std::stop_token& stop) {
  Fd socket;
  while (!stop.stop_requested()) {
    if (Fd newer = accept_from(listener_)) socket = std::move(newer);
    if (!wait_for(socket.get(), POLLIN, kCheckInterval)) continue;
    const ssize_t size = ::recv(socket.get(), nullptr, kChunkBytes, MSG_TRUNC);
    if (size > 0) delivered_bytes_ += size;
    if (size == 0 || (size < 0 && errno != EAGAIN)) socket = Fd();
  }
}

}  // namespace caravan
