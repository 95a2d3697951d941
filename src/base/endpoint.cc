#include "base/endpoint.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/insist.h"
#include "base/number.h"

namespace caravan {
namespace {

// Without brackets, the last group of an IPv6 address could be taken for a port.
std::optional<std::pair<std::string_view, uint16_t>> split_off_port(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const std::string_view host = text.substr(0, colon);
  const std::optional<uint16_t> port = parse_number<uint16_t>(text.substr(colon + 1));
  if (!port || (host.find(':') != std::string_view::npos && !host.starts_with('[')))
    return std::nullopt;
  return std::pair(host, *port);
}

bool is_dns_name(std::string_view text) {
  constexpr size_t kMostBytes = 253;
  constexpr size_t kMostLabelBytes = 63;
  const auto allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  if (text.ends_with('.')) text.remove_suffix(1);
  bool numeric = false;  // Such as 192.0.2.256, which is a mistake.
  for (const absl::string_view label :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '.')) {
    if (label.empty() || label.size() > kMostLabelBytes || label.front() == '-' ||
        !std::ranges::all_of(label, allowed)) {
      return false;
    }
    numeric = std::ranges::all_of(label, absl::ascii_isdigit);
  }
  return text.size() <= kMostBytes && !numeric;
}

}  // namespace

Result<Endpoint> Endpoint::parse(std::string_view text) {
  if (const auto parts = split_off_port(text)) {
    if (const Result<Endpoint> ip = parse_ip(parts->first); ip.ok())
      return ip->with_port(parts->second);
  }
  return invalid("'{}' is not an address: try one like 127.0.0.1:7400 or [::1]:7400", text);
}

Result<Endpoint> Endpoint::parse_ip(std::string_view text) {
  const bool brackets = text.starts_with('[') && text.ends_with(']');
  const std::string bare(brackets ? text.substr(1, text.size() - 2) : text);
  Ip ip = kAnyIpv4;
  if (bare.find('\0') == std::string::npos &&
      ((!brackets && ::inet_pton(AF_INET, bare.c_str(), &ip[kIpv4At]) == 1) ||
       ::inet_pton(AF_INET6, bare.c_str(), ip.data()) == 1)) {
    return Endpoint(ip, 0);
  }
  return invalid("'{}' is not an IP address: try one like 127.0.0.1 or ::1", text);
}

Endpoint Endpoint::of(const sockaddr& address) {
  Endpoint endpoint;
  if (address.sa_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    std::memcpy(&endpoint.ip_[kIpv4At], &ipv4.sin_addr, sizeof ipv4.sin_addr);
    endpoint.port_ = ntohs(ipv4.sin_port);
  } else if (address.sa_family == AF_INET6) {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
    std::memcpy(endpoint.ip_.data(), &ipv6.sin6_addr, sizeof ipv6.sin6_addr);
    endpoint.port_ = ntohs(ipv6.sin6_port);
  }
  return endpoint;
}

Endpoint Endpoint::of_socket(const Fd& socket) {
  SocketAddress address;
  insist("get a socket's address", [&] {
    return ::getsockname(socket.get(), address.get(), &address.size) == 0 || errno != ENOBUFS;
  });
  return of(*address.get());
}

Endpoint Endpoint::of_peer(const Fd& socket) {
  SocketAddress address;
  ::getpeername(socket.get(), address.get(), &address.size);
  return of(*address.get());
}

uint64_t Endpoint::pack() const {
  if (is_ipv6()) return uint64_t{1} << 48 | port_;
  uint32_t ip = 0;
  std::memcpy(&ip, &ip_[kIpv4At], sizeof ip);
  return uint64_t{ntohl(ip)} << 16 | port_;
}

std::string_view Endpoint::ipv6() const {
  return {reinterpret_cast<const char*>(ip_.data()), is_ipv6() ? ip_.size() : 0};
}

Endpoint Endpoint::unpack(uint64_t word, std::string_view ipv6) {
  Ip ip = kAnyIpv4;
  const uint32_t ipv4 = htonl(static_cast<uint32_t>(word >> 16));
  std::memcpy(&ip[kIpv4At], &ipv4, sizeof ipv4);
  if (ipv6.size() == ip.size()) std::ranges::copy(ipv6, ip.begin());
  return {ip, static_cast<uint16_t>(word)};
}

bool Endpoint::is_ipv6() const { return std::memcmp(ip_.data(), kAnyIpv4.data(), kIpv4At) != 0; }

bool Endpoint::is_wildcard() const { return ip_ == kAnyIpv4 || ip_ == Ip{}; }

bool Endpoint::is_loopback() const {
  if (!is_ipv6()) return ip_[kIpv4At] == IN_LOOPBACKNET;
  return std::memcmp(ip_.data(), &in6addr_loopback, ip_.size()) == 0;
}

bool Endpoint::in_network(Endpoint network, Endpoint mask) const {
  for (size_t i = is_ipv6() ? 0 : kIpv4At; i < ip_.size(); ++i) {
    if (((ip_[i] ^ network.ip_[i]) & mask.ip_[i]) != 0) return false;
  }
  return is_ipv6() == network.is_ipv6();
}

std::string Endpoint::ip() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return is_ipv6() ? ::inet_ntop(AF_INET6, ip_.data(), text.data(), text.size())
                   : ::inet_ntop(AF_INET, &ip_[kIpv4At], text.data(), text.size());
}

std::string Endpoint::to_string() const { return HostPort{ip(), port_}.to_string(); }

SocketAddress Endpoint::to_sockaddr() const {
  const auto holding = [](const auto& specific) {
    SocketAddress address{.size = sizeof specific};
    std::memcpy(&address.storage, &specific, sizeof specific);
    return address;
  };
  if (is_ipv6()) {
    sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(port_)};
    std::memcpy(&ipv6.sin6_addr, ip_.data(), sizeof ipv6.sin6_addr);
    return holding(ipv6);
  }
  sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(port_)};
  std::memcpy(&ipv4.sin_addr, &ip_[kIpv4At], sizeof ipv4.sin_addr);
  return holding(ipv4);
}

Result<HostPort> HostPort::parse(std::string_view text) {
  const auto parts = split_off_port(text);
  if (!parts || parts->second == 0) {
    return invalid("'{}' is not HOST:PORT: try one like one.example:2379 or [2001:db8::1]:2379",
                   text);
  }
  ASSIGN_OR_RETURN(std::string host, parse_host(parts->first));
  return HostPort{std::move(host), parts->second};
}

Result<std::string> HostPort::parse_host(std::string_view text) {
  if (const Result<Endpoint> address = Endpoint::parse_ip(text); address.ok()) return address->ip();
  if (is_dns_name(text)) return std::string(text);
  return invalid(
      "'{}' is neither an IP address nor a name in DNS, which has up to 253 letters, digits, "
      "dashes and dots, and up to 63 between dots",
      text);
}

std::string HostPort::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

}  // namespace caravan
