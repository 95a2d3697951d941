#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/file.h"
#include "base/status.h"

namespace caravan {

// An IPv4 address and a port.
class Endpoint {
 public:
  Endpoint() = default;
  static Result<Endpoint> parse(std::string_view text);  // "192.0.2.1:7400"
  static Endpoint of_socket(const Fd& socket);           // Its own end.

  // As one word, which fits in an atomic. Only the default Endpoint packs to 0.
  uint64_t pack() const { return uint64_t{ip_} << 16 | port_; }
  static Endpoint unpack(uint64_t word) { return {uint32_t(word >> 16), uint16_t(word)}; }

  Endpoint with_port(uint16_t port) const { return {ip_, port}; }
  uint16_t port() const { return port_; }
  bool is_wildcard() const { return ip_ == INADDR_ANY; }
  std::string ip() const;
  std::string to_string() const;
  sockaddr_in to_sockaddr() const;

  bool operator==(const Endpoint&) const = default;

 private:
  Endpoint(uint32_t ip, uint16_t port) : ip_(ip), port_(port) {}

  uint32_t ip_ = 0;
  uint16_t port_ = 0;
};

struct PortRange {
  static Result<PortRange> parse(std::string_view text);  // "16384-32767"

  uint16_t first;
  uint16_t last;
};

// Keeps a port from everybody else, and refuses connections to it.
Result<Fd> reserve_port(Endpoint endpoint);

struct ConnectOptions {
  // TCP waits a second before it repeats a request that was lost. With this, fresh requests are
  // made so often beside the first, and whichever is answered first is the connection.
  std::optional<Duration> repeat_every;
  std::string_view congestion_control;  // If it is empty or not allowed, the system's default.
};

// False if the system does not allow it.
bool use_congestion_control(int socket, std::string_view name);

// These give non-blocking TCP sockets with Nagle's algorithm off. Port 0 is any free port.
Result<Fd> listen_on(Endpoint endpoint);
Result<Fd> connect_to(Endpoint endpoint, Duration timeout, const ConnectOptions& options = {});
Fd accept_from(const Fd& listener);  // Empty if nobody is waiting.

// Waits for poll(2) `events` on one descriptor. False on timeout.
bool wait_for(int fd, short events, Duration timeout);

}  // namespace caravan
