#include "migration/prepared/link_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/ids.h"

namespace caravan {
namespace {

constexpr Duration kBurst = 200ms;  // Of what the limit allows.
constexpr Duration kBurstInterval = 10s;
constexpr double kMemorySeconds = 0.5;  // Of a busy link.
constexpr double kMessageSeconds = 0.002;
constexpr double kFewestPages = 4;
constexpr double kMostPages = 128;

}  // namespace

double LinkMeter::limit_pages_per_s() const {
  return static_cast<double>(limit_bits_per_s_) / 8 / kPageBytes;
}

LinkMeter::Turn LinkMeter::turn(Instant now) const {
  if (now < paused_until_) return {};
  const double rate = limit_bits_per_s_ > 0 ? limit_pages_per_s() : HUGE_VAL;
  const double pages = std::min(rate, pages_per_s().value_or(0)) * kMessageSeconds;
  return {static_cast<uint32_t>(std::clamp(pages, kFewestPages, kMostPages)),
          busy_ && limit_at(now) == 0};
}

void LinkMeter::sent(uint32_t pages, uint32_t pages_waiting, Instant now) {
  busy_ = pages > 0;
  if (now < paused_until_) return;
  // The limit has yet to count this message, and the burst is rounded up by another.
  const auto pause = [&] { return kBurst / 2 + from_seconds(2 * pages / limit_pages_per_s()); };
  if (limit_bits_per_s_ == 0) burst_left_ = 0;
  if (burst_left_ > 0) {
    burst_left_ -= pages > 0 ? std::min(burst_left_, pages) : burst_left_;
    if (burst_left_ == 0) paused_until_ = now + pause();
    return;
  }
  const double burst = std::ceil(limit_pages_per_s() * to_seconds(kBurst));
  if (pages == 0 || burst == 0 || pages_waiting < burst || now < next_burst_at_) return;
  burst_left_ = static_cast<uint32_t>(burst);
  paused_until_ = now + pause();
  next_burst_at_ = now + kBurstInterval;
}

void LinkMeter::landed(uint32_t pages, Duration peers_clock, bool timed) {
  const double at = to_seconds(peers_clock);
  const double seconds = at - std::exchange(last_landed_s_, at);
  if (!timed || seconds < 0) return;
  const double kept = std::exp(-seconds / kMemorySeconds);
  pages_ = pages_ * kept + pages;
  seconds_ = seconds_ * kept + seconds;
}

std::optional<double> LinkMeter::pages_per_s() const {
  if (seconds_ > 0) return pages_ / seconds_;
  return limit_bits_per_s_ > 0 ? std::optional(limit_pages_per_s()) : std::nullopt;
}

}  // namespace caravan
