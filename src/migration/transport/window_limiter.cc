#include "migration/transport/window_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "migration/transport/path.h"

#include "base/trace.h"
namespace caravan {
namespace {

// Enough to cover the gaps between acknowledgements.
constexpr Duration kStandingQueue = 700us;
constexpr Duration kLongQueue = 4ms;
// More would be a long queue on a slow way back, where it holds up the other way's
// acknowledgements.
constexpr double kIdleWindowBytes = 24 << 10;
constexpr double kMostWindowBytes = 16 << 20;

// A sender that cannot fit a whole segment in the window waits for a timer, and the rate that the
// window follows then never rises. On loopback a segment is 64 KiB.
double least_window_bytes(int socket) { return 2.0 * info_of(socket).tcpi_advmss; }

}  // namespace

double Yielder::window_bytes(double least_bytes, double usual_bytes, std::optional<Duration> queue,
                             Instant now) {
  // Small steps, since the other direction loses as much as this window is too large.
  constexpr double kShrinkTo = 0.95;
  constexpr Duration kFirstDoubling = 500ms;
  const double periods = std::min(to_seconds(now - shrunk_at_) / to_seconds(kFirstDoubling), 4.0);
  const double window =
      std::min(usual_bytes, shrunk_to_bytes_.value_or(usual_bytes) * std::exp2(periods * periods));
  spent_ = queue && shrunk_to_bytes_ == least_bytes;
  if (!queue) return window;
  shrunk_at_ = now;
  return shrunk_to_bytes_.emplace(std::max(
      least_bytes, window * std::min(kShrinkTo, to_seconds(kLongQueue) / to_seconds(*queue))));
}

double Contender::window_bytes(double usual_bytes, std::optional<Duration> long_queue,
                               uint64_t received_bytes, Instant now) {
  constexpr double kWorthwhile = 1.3;
  constexpr int kMostSteps = 40;
  constexpr int kStepsOfRest = 10;
  const Duration step = std::max<Duration>(100ms, 16 * long_queue.value_or(0s));

  queue_was_short_ |= !long_queue;
  if (now - step_at_ < step) return window_bytes_;
  const double rate =
      static_cast<double>(received_bytes - std::exchange(received_bytes_, received_bytes)) /
      to_seconds(now - std::exchange(step_at_, now));
  const double last_rate = std::exchange(bytes_per_s_, rate);
  const bool larger_was_better =
      raised_ ? rate > kWorthwhile * last_rate : last_rate > kWorthwhile * rate;
  steps_ = window_bytes_ > 0 ? steps_ + 1 : 0;
  raised_ = !std::exchange(queue_was_short_, false) &&
            (steps_ > 0 ? larger_was_better && steps_ < kMostSteps : now >= rest_until_);
  if (raised_) {
    window_bytes_ = std::min(2 * std::max(window_bytes_, usual_bytes), kMostWindowBytes);
  } else {
    if (steps_ == 1) rest_until_ = now + kStepsOfRest * step;  // The first try gained nothing.
    window_bytes_ = window_bytes_ / 2 > usual_bytes ? window_bytes_ / 2 : 0;
  }
  return window_bytes_;
}

double Ceiling::window_bytes(Duration queue, Duration elsewhere, uint64_t received_bytes,
                             Instant now) {
  constexpr Duration kDeepQueue = 50ms;
  constexpr int kMostRounds = 5;
  constexpr Duration kRest = 10s;

  if (now - round_at_ < std::max(kDeepQueue / 2, queue + elsewhere)) return window_bytes_;
  const double seconds = to_seconds(now - std::exchange(round_at_, now));
  const double rate =
      static_cast<double>(received_bytes - std::exchange(received_bytes_, received_bytes)) /
      seconds;
  const double enough = rate * to_seconds(elsewhere + kDeepQueue / 2);
  long_rounds_ = queue > kDeepQueue && now >= rest_until_ ? long_rounds_ + 1 : 0;
  if (long_rounds_ > kMostRounds) {
    rest_until_ = now + kRest;
    window_bytes_ = kNone;
  } else if (long_rounds_ > 1) {  // The first may be the end of an outage.
    window_bytes_ = enough;
  } else {
    window_bytes_ = std::max(enough, window_bytes_ * (1 + seconds));
  }
  return window_bytes_;
}

WindowLimiter::WindowLimiter(int socket, const QueueGauge& gauge, bool yields)
    : socket_(socket),
      gauge_(gauge),
      round_trip_(shortest_round_trip(socket)),
      least_window_bytes_(least_window_bytes(socket)) {
  if (yields) yielder_.emplace();
}

void WindowLimiter::tend(Instant now) {
  if (static const bool off = knob("LIMITER", 1) == 0; off) return;
  if (round_trip_ >= kShortPath || now - clamped_at_ < 1ms) return;
  if (now - sampled_at_ >= 10ms) sample(now);
  if (!yielder_) follow_surge(now - clamped_at_);
  clamped_at_ = now;
  // The kernel's own tuning raises the clamp now and then, so it is set more often than it changes.
  ::setsockopt(socket_, IPPROTO_TCP, TCP_WINDOW_CLAMP, &window_bytes_, sizeof window_bytes_);
}

void WindowLimiter::sample(Instant now) {
  constexpr Duration kPeakMemory = 1s;
  // Silence says nothing of the rate, so after a cut the window is much as it was.
  constexpr Duration kLongestGap = 100ms;

  const Duration elapsed = now - std::exchange(sampled_at_, now);
  const tcp_info info = info_of(socket_);
  // As the kernel counts them: a reader that was held up catches up faster than any link.
  const uint64_t bytes = info.tcpi_bytes_received - std::exchange(bytes_, info.tcpi_bytes_received);
  const double kept =
      std::exp(-to_seconds(std::min(elapsed, kLongestGap)) / to_seconds(kPeakMemory));
  peak_bytes_per_s_ =
      std::max(peak_bytes_per_s_ * kept, static_cast<double>(bytes) / to_seconds(elapsed));
  if (info.tcpi_rcv_ooopack != std::exchange(out_of_order_, info.tcpi_rcv_ooopack))
    lossy_until_ = now + kPeakMemory;

  const double path_s = to_seconds(round_trip_) * (now < lossy_until_ ? kRepairRoundTrips : 1.25);
  const Duration inbound = gauge_.standing_inbound();
  const Duration outbound = gauge_.mean_outbound();
  double usual = std::clamp(peak_bytes_per_s_ * (path_s + to_seconds(outbound + kStandingQueue)),
                            std::max(least_window_bytes_, kIdleWindowBytes), kMostWindowBytes);
  if (yielder_) {
    // Delay that comes and goes in both directions is no reason to yield.
    const bool moved_here = inbound >= std::max(kStandingQueue, outbound) / 2;
    const auto queue = moved_here ? std::optional(inbound) : std::nullopt;
    usual = yielder_->window_bytes(least_window_bytes_, usual, queue, now);
  }
  const bool is_long = inbound >= kLongQueue || (yielder_ && yielder_->spent());
  const auto long_queue = is_long ? std::optional(inbound) : std::nullopt;
  const double wanted = std::max(usual, contender_.window_bytes(usual, long_queue, bytes_, now));
  const double most = ceiling_.window_bytes(inbound, round_trip_ + outbound, bytes_, now);
  window_bytes_ = static_cast<int>(std::max(least_window_bytes_, std::min(wanted, most)));
  fit_buffer();
}

// A stream that wakes would take several samples to find its window. This lasts only until the next
// sample, so a burst leaves no queue behind.
void WindowLimiter::follow_surge(Duration elapsed) {
  const uint64_t total = info_of(socket_).tcpi_bytes_received;
  const auto bytes = static_cast<double>(total - std::exchange(bytes_when_clamped_, total));
  const double rate = bytes / to_seconds(elapsed);
  if (rate < 2 * peak_bytes_per_s_) return;
  const double wanted = std::min(rate * to_seconds(round_trip_ + kStandingQueue), kMostWindowBytes);
  if (bytes > 2.0 * window_bytes_)
    window_bytes_ = std::max(window_bytes_, static_cast<int>(wanted));
}

// If this end is the slower one, the queue moves into its buffer, so that is kept short too.
void WindowLimiter::fit_buffer() {
  constexpr int kLeastBufferBytes = 1 << 20;
  const int wanted = std::max(kLeastBufferBytes, window_bytes_);
  if (round_trip_ < kStandingQueue && std::exchange(buffer_bytes_, wanted) != wanted)
    ::setsockopt(socket_, SOL_SOCKET, SO_RCVBUF, &wanted, sizeof wanted);
}

}  // namespace caravan
