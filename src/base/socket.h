#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/endpoint.h"
#include "base/file.h"
#include "base/status.h"

namespace caravan {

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
  Endpoint from;  // An address of this machine to leave from, where `source_towards` agrees.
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
