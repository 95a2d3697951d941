#include "base/own_address.h"

#include <absl/cleanup/cleanup.h>
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <vector>

namespace caravan {
namespace {

struct Attachment {
  Endpoint address;
  Endpoint mask;
  unsigned interface;
  bool loopback;
};

std::vector<Attachment> read_attachments() {
  std::vector<Attachment> attachments;
  ifaddrs* all = nullptr;
  if (::getifaddrs(&all) != 0) return attachments;
  const absl::Cleanup free_all = [all] { ::freeifaddrs(all); };
  for (const ifaddrs* each = all; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_netmask == nullptr) continue;
    attachments.push_back({Endpoint::of(*each->ifa_addr), Endpoint::of(*each->ifa_netmask),
                           ::if_nametoindex(each->ifa_name),
                           (each->ifa_flags & IFF_LOOPBACK) != 0});
  }
  return attachments;
}

bool is_on_another_network(const std::vector<Attachment>& all, Endpoint peer, Endpoint own) {
  bool attached = false;
  for (const Attachment& each : all) {
    if (!peer.in_network(each.address, each.mask)) continue;
    if (own.in_network(each.address, each.mask)) return false;
    attached = true;
  }
  return attached;
}

// As `ip route get PEER from OWN` says. Empty if there is no route.
std::optional<unsigned> interface_towards(Endpoint peer, Endpoint own) {
  struct Message {
    nlmsghdr header;
    rtmsg route;
    std::array<char, 1024> attributes;
  } message{.header = {.nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST}};
  const uint8_t ip_bytes = peer.is_ipv6() ? sizeof(in6_addr) : sizeof(in_addr);
  message.route.rtm_family = peer.is_ipv6() ? AF_INET6 : AF_INET;
  message.route.rtm_dst_len = message.route.rtm_src_len = ip_bytes * CHAR_BIT;
  size_t size = 0;
  for (const auto& [type, address] : {std::pair(RTA_DST, peer), std::pair(RTA_SRC, own)}) {
    const rtattr attribute{static_cast<uint16_t>(RTA_LENGTH(ip_bytes)),
                           static_cast<uint16_t>(type)};
    std::memcpy(&message.attributes[size], &attribute, sizeof attribute);
    ::inet_pton(message.route.rtm_family, address.ip().c_str(),
                &message.attributes[size + sizeof attribute]);
    size += attribute.rta_len;
  }
  message.header.nlmsg_len = offsetof(Message, attributes) + size;

  const Fd kernel(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (::send(kernel.get(), &message, message.header.nlmsg_len, 0) < 0) return std::nullopt;
  ssize_t left = ::recv(kernel.get(), &message, sizeof message, MSG_DONTWAIT);
  if (message.header.nlmsg_type != RTM_NEWROUTE) return std::nullopt;
  left -= offsetof(Message, attributes);
  for (auto* each = reinterpret_cast<rtattr*>(message.attributes.data()); RTA_OK(each, left);
       each = RTA_NEXT(each, left)) {
    if (each->rta_type == RTA_OIF) return *static_cast<const unsigned*>(RTA_DATA(each));
  }
  return std::nullopt;
}

// An address that is kept on the loopback interface is meant to be reached by any other.
bool leaves_by_another_interface(const std::vector<Attachment>& all, Endpoint peer, Endpoint own) {
  const std::optional<unsigned> way = interface_towards(peer, own);
  return way && std::ranges::none_of(all, [&](const Attachment& each) {
           const bool has_own = each.address == own.with_port(0);
           return each.loopback ? has_own || each.interface == *way
                                : has_own && each.interface == *way;
         });
}

// Connecting a datagram socket sends nothing.
bool is_chosen_anyway(Endpoint peer, Endpoint own) {
  const Fd probe(::socket(peer.is_ipv6() ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress address = peer.to_sockaddr();
  return ::connect(probe.get(), address.get(), address.size) == 0 &&
         Endpoint::of_socket(probe).with_port(0) == own.with_port(0);
}

SocketAddress as_ipv6(Endpoint ipv4) {
  SocketAddress address{.size = sizeof(sockaddr_in6)};
  const SocketAddress plain = ipv4.to_sockaddr();
  auto& mapped = reinterpret_cast<sockaddr_in6&>(address.storage);
  mapped.sin6_family = AF_INET6;
  mapped.sin6_addr.s6_addr32[2] = htonl(0xffff);
  mapped.sin6_addr.s6_addr32[3] =
      reinterpret_cast<const sockaddr_in&>(plain.storage).sin_addr.s_addr;
  return address;
}

}  // namespace

OwnAddresses& own_addresses() {
  static OwnAddresses addresses;
  return addresses;
}

bool is_of_this_machine(Endpoint address) {
  return address.is_loopback() ||
         std::ranges::count(read_attachments(), address.with_port(0), &Attachment::address) > 0;
}

std::optional<Endpoint> source_towards(Endpoint peer, Endpoint own) {
  if (own.is_wildcard() || own.is_ipv6() != peer.is_ipv6() ||
      own.is_loopback() != peer.is_loopback()) {
    return std::nullopt;
  }
  // The rest takes a lock of the kernel's, which is held for as long as any interface is changing.
  if (own.is_loopback() || is_chosen_anyway(peer, own)) return own.with_port(0);
  const std::vector<Attachment> all = read_attachments();
  if (is_on_another_network(all, peer, own) || leaves_by_another_interface(all, peer, own))
    return std::nullopt;
  return own.with_port(0);
}

Status leave_from(int socket, Endpoint source) {
  // The port is chosen on connecting, when it need only be free towards that peer.
  const int on = 1;
  ::setsockopt(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  int family = 0;
  socklen_t size = sizeof family;
  ::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &family, &size);
  SocketAddress address =
      family == AF_INET6 && !source.is_ipv6() ? as_ipv6(source) : source.to_sockaddr();
  if (::bind(socket, address.get(), address.size) == 0) return ok();
  if (errno != EADDRNOTAVAIL) return os_error("cannot connect from {}", source.ip());
  return error(Code::kUnavailable,
               "this machine no longer has the address {}; restart its agent with one that it has",
               source.ip());
}

}  // namespace caravan
