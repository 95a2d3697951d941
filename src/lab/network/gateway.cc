#include "lab/network/gateway.h"

#include <net/ethernet.h>
#include <slirp/libslirp.h>

#include <array>

namespace caravan {
namespace {

constexpr uint32_t kNetwork = 0x0a00'0000;
constexpr uint32_t kNetmask = 0xffff'0000;
constexpr uint32_t kRouter = 0x0a00'0202;
constexpr uint32_t kNameServer = 0x0a00'0203;
constexpr uint32_t kFirstLease = 0x0a00'020f;

constexpr std::array<std::pair<int, int>, 5> kEvents = {{{SLIRP_POLL_IN, POLLIN},
                                                         {SLIRP_POLL_OUT, POLLOUT},
                                                         {SLIRP_POLL_PRI, POLLPRI},
                                                         {SLIRP_POLL_ERR, POLLERR},
                                                         {SLIRP_POLL_HUP, POLLHUP}}};

int watch(int fd, int events, void* list) {
  auto& watched = *static_cast<std::vector<pollfd>*>(list);
  pollfd& request = watched.emplace_back(pollfd{fd});
  for (const auto& [theirs, ours] : kEvents)
    request.events = static_cast<int16_t>(request.events | ((events & theirs) != 0 ? ours : 0));
  return static_cast<int>(watched.size() - 1);
}

int events_at(int index, void* list) {
  const pollfd& request = static_cast<std::vector<pollfd>*>(list)->at(index);
  int events = 0;
  for (const auto& [theirs, ours] : kEvents) events |= (request.revents & ours) != 0 ? theirs : 0;
  return events;
}

}  // namespace

Gateway::Gateway(Sink sink) : sink_(std::move(sink)) {
  // Only IPv6 needs timers.
  static constexpr SlirpCb kCallbacks = {
      .send_packet =
          [](const void* frame, size_t bytes, void* self) {
            static_cast<Gateway*>(self)->sink_({static_cast<const char*>(frame), bytes});
            return static_cast<ssize_t>(bytes);
          },
      .guest_error = [](const char*, void*) {},
      .clock_get_ns = [](void*) -> int64_t { return Clock::now().time_since_epoch() / 1ns; },
      .register_poll_fd = [](int, void*) {},
      .unregister_poll_fd = [](int, void*) {},
      .notify = [](void*) {}};
  const SlirpConfig config = {.version = 1,
                              .in_enabled = true,
                              .vnetwork = {htonl(kNetwork)},
                              .vnetmask = {htonl(kNetmask)},
                              .vhost = {htonl(kRouter)},
                              .vdhcp_start = {htonl(kFirstLease)},
                              .vnameserver = {htonl(kNameServer)},
                              .disable_host_loopback = true};
  slirp_ = ::slirp_new(&config, &kCallbacks, this);
}

Gateway::~Gateway() { ::slirp_cleanup(slirp_); }

void Gateway::take(std::string_view frame) {
  ::slirp_input(slirp_, reinterpret_cast<const uint8_t*>(frame.data()),
                static_cast<int>(frame.size()));
}

Result<Endpoint> Gateway::forward(Endpoint local, Endpoint guest) {
  const in_addr ip = guest.to_sockaddr().sin_addr;
  if ((ntohl(ip.s_addr) & kNetmask) != kNetwork)
    return invalid("{} is not on the local cluster's network, which is 10.0.0.0/16", guest.ip());
  if (const auto known = forwarded_.find(guest.pack()); known != forwarded_.end()) {
    if (local == known->second || local == known->second.with_port(0)) return known->second;
  }
  if (local.port() == 0) {
    ASSIGN_OR_RETURN(const Fd probe, reserve_port(local));
    local = Endpoint::of_socket(probe);
  }
  if (::slirp_add_hostfwd(slirp_, /*is_udp=*/0, local.to_sockaddr().sin_addr, local.port(), ip,
                          guest.port()) != 0)
    return os_error("cannot listen on {}", local.to_string());
  return forwarded_[guest.pack()] = local;
}

// It learns from the reply to a request of ARP that is made in its name.
void Gateway::ask_again(std::string_view frame) const {
  using namespace std::string_literals;
  constexpr size_t kDestinationIpAt = ETH_HLEN + 16;
  if (frame.size() < kDestinationIpAt + 4 || frame.substr(ETH_HLEN - 2, 2) != "\x08\x00"s) return;
  const std::string own_mac(frame.substr(ETH_ALEN, ETH_ALEN));
  const uint32_t own_ip = htonl(kRouter);
  std::string request = std::string(ETH_ALEN, '\xff') + own_mac +
                        "\x08\x06\x00\x01\x08\x00\x06\x04\x00\x01"s + own_mac;
  request.append(reinterpret_cast<const char*>(&own_ip), sizeof own_ip)
      .append(ETH_ALEN, '\0')
      .append(frame.substr(kDestinationIpAt, 4))
      .resize(ETH_ZLEN);
  sink_(request);
}

void Gateway::poll(std::vector<pollfd>& watched) {
  uint32_t wait_ms = 1000;
  ::slirp_pollfds_fill(slirp_, &wait_ms, watch, &watched);
  const bool failed = ::poll(watched.data(), watched.size(), static_cast<int>(wait_ms)) < 0;
  ::slirp_pollfds_poll(slirp_, failed ? 1 : 0, events_at, &watched);
}

}  // namespace caravan
