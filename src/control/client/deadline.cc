#include "control/client/deadline.h"
#include "base/threads.h"

namespace caravan {

Watchdog::Watchdog(grpc::ClientContext& context, Duration limit, Pulse pulse)
    : limit_(limit),
      pulse_(std::move(pulse)),
      thread_(own_thread([this, &context](const std::stop_token& stop) { watch(context, stop); })) {
}

Status Watchdog::verdict() const {
  const MutexLock lock(mutex_);
  return verdict_;
}

bool Watchdog::has_fired() const {
  const MutexLock lock(mutex_);
  return fired_;
}

void Watchdog::set_due(std::optional<Instant> due) {
  const MutexLock lock(mutex_);
  due_ = due;
  alive_at_ = Clock::now();
}

// A wait that begins while this sleeps is due after it wakes, so nobody need wake it.
void Watchdog::watch(grpc::ClientContext& context, const std::stop_token& stop) {
  constexpr Duration kPulseInterval = 2s;
  constexpr Duration kLongestSilence = 10s;
  MutexLock lock(mutex_);
  while (!stop.stop_requested()) {
    const Duration left = due_ ? *due_ - Clock::now() : limit_;
    if (left <= 0s || !verdict_.ok()) {
      fired_ = true;
      return context.TryCancel();
    }
    idle_.wait_for(lock, stop, pulse_ ? std::min(left, kPulseInterval) : left,
                   [] { return false; });
    if (!pulse_ || stop.stop_requested()) continue;
    lock.unlock();
    const Status felt = pulse_(stop);
    lock.lock();
    if (felt.ok()) alive_at_ = Clock::now();
    if (!absl::IsUnavailable(felt) || Clock::now() - alive_at_ > kLongestSilence) verdict_ = felt;
  }
}

}  // namespace caravan
