#pragma once

// What the kernel knows of a connection's path.

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <string_view>

#include "base/clock.h"

namespace caravan {

// Below this round trip, the danger to a link is its queue. Above it, it is loss.
inline constexpr Duration kShortPath = 4ms;
// Streams are dialled with this, since a socket that began with BBR keeps its costly pacing timer.
inline constexpr std::string_view kShortPathControl = "cubic";
// While a lost packet is sent again, all that follows it stays in both ends' buffers, for so long.
inline constexpr double kRepairRoundTrips = 3.5;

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
