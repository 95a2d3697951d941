#include "base/probe.h"
#include "migration/transport/outflow.h"

#include <linux/inet_diag.h>

#include <cstdlib>
#include <limits>
#include <utility>

#include "base/socket.h"

namespace caravan {
namespace {

constexpr Duration kRestartInterval = 9s;

uint64_t bbr_bytes_per_s(int socket) {
  tcp_bbr_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CC_INFO, &info, &size);
  return uint64_t{info.bbr_bw_hi} << 32 | info.bbr_bw_lo;
}

void limit_rate(int socket, uint64_t bytes_per_s) {
  ::setsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_per_s, sizeof bytes_per_s);
}

// A new BBR takes the shortest round trip of the last five minutes for the path's, and keeps only
// twice that in flight. On a path that has become longer its rate then falls with every round trip.
// One that is left alone measures the path afresh.
bool path_has_lengthened(const tcp_info& info) {
  constexpr Duration kUsualQueue = 20ms;
  return info.tcpi_rtt * 1us > 2 * info.tcpi_min_rtt * 1us + kUsualQueue;
}

}  // namespace

bool LossCounter::look(const tcp_info& info) {
  constexpr uint32_t kLossyIsOneIn = 2000;
  constexpr uint32_t kAtMostOneIn = 200;
  const uint32_t resent = info.tcpi_total_retrans - std::exchange(resent_, info.tcpi_total_retrans);
  const uint32_t delivered = info.tcpi_delivered - std::exchange(delivered_, info.tcpi_delivered);
  lost_ += std::min(resent, (delivered + kAtMostOneIn - 1) / kAtMostOneIn);
  // Packets that were only overtaken are sent again too, but the receiver reports those.
  return lost_ > 8 + info.tcpi_dsack_dups + info.tcpi_data_segs_out / kLossyIsOneIn;
}

Outflow::Outflow(int socket) : socket_(socket), round_trip_(shortest_round_trip(socket)) {
  // A lost packet with none behind it waits for a timer, which by default is longer than any stall
  // that we allow. Linux before 6.15 has neither of these options. There `longest_idle` stands in
  // for the first, and the new link that follows a cut for the second.
  constexpr int kRtoMinOption = 45;
  // It must still outlast an ordinary repair, which takes up to two round trips.
  const auto least_timeout_us =
      static_cast<int>(std::min<Duration>(20ms + 4 * round_trip_, 200ms) / 1us);
  if (::setsockopt(socket, IPPROTO_TCP, kRtoMinOption, &least_timeout_us,
                   sizeof least_timeout_us) != 0)
    own_timeout_ = least_timeout_us * 1us;
  // While the link is cut, the wait doubles with each try. Linux takes no cap under a second.
  constexpr int kRtoMaxOption = 44;
  const auto most_timeout_ms = static_cast<int>((1s + 4 * round_trip_) / 1ms);
  ::setsockopt(socket, IPPROTO_TCP, kRtoMaxOption, &most_timeout_ms, sizeof most_timeout_ms);

  if (round_trip_ < kShortPath) {
    use_congestion_control(socket, kShortPathControl);
  } else {
    use_bbr(Clock::now() - 3s);  // The connection is older than this is.
  }
}

void Outflow::use_bbr(Instant since) {
  if (use_congestion_control(socket_, "bbr")) restart_at_ = since + kRestartInterval;
}

void Outflow::tend(Instant now, std::atomic<bool>& lossy_path) {
  constexpr uint64_t kLeastBytesPerS = 4'000'000;
  if (now >= look_for_loss_at_) {
    look_for_loss_at_ = now + 50ms;
    if (losses_.look(info_of(socket_))) lossy_path = true;
    if (lossy_path && restart_at_ == kNever) use_bbr(now);
  }
  if (now >= restart_at_) {
    restart_bbr(std::max(kLeastBytesPerS, bbr_bytes_per_s(socket_) * 21 / 20), now);
  } else if (now >= release_at_) {
    limit_rate(socket_, std::numeric_limits<uint64_t>::max());
    release_at_ = kNever;
  }
}

void Outflow::catch_up(double link_bytes_per_s, Instant now) {
  constexpr double kFarBelow = 0.8;
  if (restart_at_ == kNever) return;
  if (!backed_up()) clear_at_ = now;
  if (now - clear_at_ < 5ms + round_trip_ / 2 || now - caught_up_at_ < 100ms + 10 * round_trip_ ||
      static_cast<double>(bbr_bytes_per_s(socket_)) > kFarBelow * link_bytes_per_s) {
    return;
  }
  caught_up_at_ = now;
  restart_bbr(static_cast<uint64_t>(link_bytes_per_s), now);
}

void Outflow::restart_bbr(uint64_t most_bytes_per_s, Instant now) {
  restart_at_ = now + kRestartInterval;
  if (path_has_lengthened(info_of(socket_))) return;
  limit_rate(socket_, most_bytes_per_s);
  use_congestion_control(socket_, "reno");
  use_congestion_control(socket_, "bbr");
  release_at_ = now + 8 * round_trip_;
}

void Outflow::limit_unsent(double bytes_per_s) {
  // The socket asks for more when half of this is left.
  constexpr Duration kUnsent = 8ms;
  const auto limit = static_cast<int>(std::clamp(bytes_per_s * to_seconds(kUnsent), 64e3, 1e3 * XS(UNSENT, 4000)));
  if (std::abs(limit - unsent_limit_) < unsent_limit_ / 4) return;
  unsent_limit_ = limit;
  ::setsockopt(socket_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &limit, sizeof limit);
}

Duration Outflow::longest_idle(Duration usual) const {
  if (!own_timeout_) return usual;
  const tcp_info info = info_of(socket_);
  return info.tcpi_unacked > 0 && info.tcpi_notsent_bytes == 0 ? *own_timeout_ : usual;
}

bool Outflow::backed_up() const { return info_of(socket_).tcpi_notsent_bytes > 0; }

}  // namespace caravan
