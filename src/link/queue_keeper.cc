#include "link/queue_keeper.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <cmath>
#include <string_view>
#include <utility>

namespace caravan {
namespace {

constexpr Duration kShortPath = 4ms;
// Enough to cover the gaps between acknowledgements.
constexpr Duration kStandingQueue = 700us;
constexpr double kLeastWindowBytes = 24 << 10;
constexpr double kOpenWindowBytes = 16 << 20;

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Duration shortest_round_trip(int socket) {
  return std::max<Duration>(info_of(socket).tcpi_min_rtt * 1us, 1us);
}

void choose_congestion_control(int socket) {
  // If the system does not allow it, its default will do.
  const std::string_view name = shortest_round_trip(socket) < kShortPath ? "cubic" : "bbr";
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

QueueKeeper::QueueKeeper(int socket)
    : socket_(socket), round_trip_(shortest_round_trip(socket)), queue_last_short_(Clock::now()) {}

void QueueKeeper::received(size_t bytes, double opposite_bytes_per_s, Instant now) {
  if (round_trip_ >= kShortPath) return;
  bytes_ += bytes;
  if (now - since_ >= 10ms) sample(now);

  const double held = std::max(peak_bytes_per_s_, opposite_bytes_per_s) *
                      to_seconds(round_trip_ * 5 / 4 + kStandingQueue);
  const auto window = static_cast<int>(now < competing_until_ ? kOpenWindowBytes
                                                              : std::max(kLeastWindowBytes, held));
  // The kernel's own tuning raises the clamp now and then, so it is set every time.
  ::setsockopt(socket_, IPPROTO_TCP, TCP_WINDOW_CLAMP, &window, sizeof window);
}

void QueueKeeper::sample(Instant now) {
  constexpr Duration kPeakMemory = 1s;
  constexpr Duration kForeignQueue = 4ms;
  constexpr Duration kPatience = 200ms;
  constexpr Duration kCompeteFor = 2s;

  const double elapsed_s = to_seconds(now - std::exchange(since_, now));
  peak_bytes_per_s_ = std::max(peak_bytes_per_s_ * std::exp(-elapsed_s / to_seconds(kPeakMemory)),
                               static_cast<double>(std::exchange(bytes_, 0)) / elapsed_s);

  if (now < competing_until_ || info_of(socket_).tcpi_rcv_rtt * 1us < round_trip_ + kForeignQueue) {
    queue_last_short_ = now;
  } else if (now - queue_last_short_ > kPatience) {
    competing_until_ = now + kCompeteFor;
  }
}

}  // namespace caravan
