#pragma once

// What the kernel knows of a connection's path.

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

#include "base/clock.h"

namespace caravan {

// Below this round trip, the danger to a link is its queue. Above it, it is loss.
inline constexpr Duration kShortPath = 4ms;

inline tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

inline Duration shortest_round_trip(int socket) {
  return std::max<Duration>(info_of(socket).tcpi_min_rtt * 1us, 1us);
}

}  // namespace caravan
