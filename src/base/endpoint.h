#pragma once

#include <netinet/in.h>

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// An address as the kernel takes it.
struct SocketAddress {
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
};

// An IPv4 or IPv6 address, and a port. An IPv4 address that is written as IPv6 is the former.
class Endpoint {
 public:
  Endpoint() = default;                                  // 0.0.0.0:0
  static Result<Endpoint> parse(std::string_view text);  // "192.0.2.1:7400", "[2001:db8::1]:7400"
  // With port 0. The brackets may be left out.
  static Result<Endpoint> parse_ip(std::string_view text);
  static Endpoint of(const sockaddr& address);
  // The two ends of a socket. An end that it lacks is the default.
  static Endpoint of_socket(const Fd& socket);
  static Endpoint of_peer(const Fd& socket);

  // As one word, which fits in an atomic, and the 16 bytes of an IPv6 address, which do not. They
  // are empty for IPv4. Only the default Endpoint packs to 0.
  uint64_t pack() const;
  std::string_view ipv6() const;
  static Endpoint unpack(uint64_t word, std::string_view ipv6 = {});

  Endpoint with_port(uint16_t port) const { return {ip_, port}; }
  uint16_t port() const { return port_; }
  bool is_ipv6() const;
  bool is_wildcard() const;
  bool is_loopback() const;
  bool in_network(Endpoint network, Endpoint mask) const;
  std::string ip() const;  // Without brackets.
  std::string to_string() const;
  SocketAddress to_sockaddr() const;

  auto operator<=>(const Endpoint&) const = default;

 private:
  using Ip = std::array<uint8_t, 16>;
  static constexpr size_t kIpv4At = 12;
  static constexpr Ip kAnyIpv4 = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255};

  Endpoint(const Ip& ip, uint16_t port) : ip_(ip), port_(port) {}

  Ip ip_ = kAnyIpv4;  // IPv4 is kept as ::ffff:192.0.2.1.
  uint16_t port_ = 0;
};

// What a client is given to reach a server: an IP address or a name in DNS, and a port.
struct HostPort {
  // "192.0.2.1:2379", "[2001:db8::1]:2379", "one.example:2379"
  static Result<HostPort> parse(std::string_view text);
  // Gives an IP address as `Endpoint::ip` writes it, and a name as it is.
  static Result<std::string> parse_host(std::string_view text);

  std::string to_string() const;

  std::string host;
  uint16_t port = 0;
};

}  // namespace caravan
