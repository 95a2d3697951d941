#include "control/client/deadline.h"

namespace caravan {

Watchdog::Watchdog(grpc::ClientContext& context, Duration limit)
    : limit_(limit),
      thread_([this, &context](const std::stop_token& stop) { watch(context, stop); }) {}

bool Watchdog::has_fired() const {
  const MutexLock lock(mutex_);
  return fired_;
}

void Watchdog::set_due(std::optional<Instant> due) {
  const MutexLock lock(mutex_);
  due_ = due;
}

// A wait that begins while this sleeps is due after it wakes, so nobody need wake it.
void Watchdog::watch(grpc::ClientContext& context, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  while (!stop.stop_requested()) {
    const Duration left = due_ ? *due_ - Clock::now() : limit_;
    if (left <= 0s) {
      fired_ = true;
      return context.TryCancel();
    }
    idle_.wait_for(lock, stop, left, [] { return false; });
  }
}

}  // namespace caravan
