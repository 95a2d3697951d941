#include "migration/transport/window_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "migration/transport/path.h"

namespace caravan {
namespace {

// Enough to cover the gaps between acknowledgements.
constexpr Duration kStandingQueue = 700us;
constexpr double kOpenWindowBytes = 16 << 20;
// The other direction's queue is at times a little longer than it is meant to be.
constexpr double kOppositeMargin = 1.3;

// A sender that cannot fit a whole segment in the window waits for a timer, and the rate that the
// window follows then never rises. On loopback a segment is 64 KiB.
double least_window_bytes(int socket) {
  return std::max(24U << 10, 2 * info_of(socket).tcpi_advmss);
}

}  // namespace

WindowLimiter::WindowLimiter(int socket)
    : socket_(socket),
      round_trip_(shortest_round_trip(socket)),
      least_window_bytes_(least_window_bytes(socket)),
      queue_last_short_(Clock::now()) {
  // If this end is the slower one, the queue moves into its buffer, so that is kept short too.
  constexpr int kBufferBytes = 1 << 20;
  if (round_trip_ < kStandingQueue)
    ::setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof kBufferBytes);
}

void WindowLimiter::received(double opposite_bytes_per_s, Instant now) {
  if (round_trip_ >= kShortPath) return;
  if (now - since_ >= 10ms) sample(now);

  // While a lost packet is sent again, all that follows it stays in the window.
  const Duration path = now < lossy_until_ ? round_trip_ * 7 / 2 : round_trip_ * 5 / 4;
  const double held = std::max(peak_bytes_per_s_, kOppositeMargin * opposite_bytes_per_s) *
                      to_seconds(path + kStandingQueue);
  const auto window = static_cast<int>(
      now < competing_until_ ? kOpenWindowBytes : std::max(least_window_bytes_, held));
  // The kernel's own tuning raises the clamp now and then, so it is set every time.
  ::setsockopt(socket_, IPPROTO_TCP, TCP_WINDOW_CLAMP, &window, sizeof window);
}

void WindowLimiter::sample(Instant now) {
  constexpr Duration kPeakMemory = 1s;
  constexpr Duration kForeignQueue = 4ms;
  constexpr Duration kPatience = 200ms;
  constexpr Duration kCompeteFor = 2s;

  const double elapsed_s = to_seconds(now - std::exchange(since_, now));
  const tcp_info info = info_of(socket_);
  // As the kernel counts them: a reader that was held up catches up faster than any link.
  const uint64_t bytes = info.tcpi_bytes_received - std::exchange(bytes_, info.tcpi_bytes_received);
  peak_bytes_per_s_ = std::max(peak_bytes_per_s_ * std::exp(-elapsed_s / to_seconds(kPeakMemory)),
                               static_cast<double>(bytes) / elapsed_s);

  if (info.tcpi_rcv_ooopack != std::exchange(out_of_order_, info.tcpi_rcv_ooopack))
    lossy_until_ = now + kPeakMemory;
  if (now < competing_until_ || info.tcpi_rcv_rtt * 1us < round_trip_ + kForeignQueue) {
    queue_last_short_ = now;
  } else if (now - queue_last_short_ > kPatience) {
    competing_until_ = now + kCompeteFor;
  }
}

}  // namespace caravan
