#include "migration/transfer/lander.h"

namespace caravan {

Landed Lander::land(const wire::Frames& frames, const Payload& payload) {
  constexpr Duration kNewsInterval = 1ms;
  if (!open_) return Landed::kNo;
  const Status landed = receiver_.land(frames, payload, huge_pages_);
  if (absl::IsUnavailable(landed)) return Landed::kNo;  // It has to wait for a pin.
  const bool urgent = !landed.ok() || fetcher_.any_landed();
  const Instant now = environment_.now();

  const MutexLock lock(mutex_);
  if (landed.ok()) {
    news_.stamps.push_back(frames.stamp());
  } else if (!news_.failure) {
    news_.failure.emplace(landed.code(), message_of(landed));
  }
  if (!urgent && (telling_ || now - told_at_ < kNewsInterval)) return Landed::kQuietly;
  told_at_ = now;
  telling_ = true;
  return Landed::kWithNews;
}

Lander::News Lander::take_news() {
  const MutexLock lock(mutex_);
  telling_ = false;
  return std::exchange(news_, {});
}

}  // namespace caravan
