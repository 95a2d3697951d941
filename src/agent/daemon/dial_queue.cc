#include "agent/daemon/dial_queue.h"

#include <algorithm>

namespace caravan {

Status DialQueue::run(const std::string& host, absl::FunctionRef<Status()> dial) {
  const Instant asked_at = Clock::now();
  MutexLock lock(mutex_);
  Line& line = lines_[host];
  const auto deadline = [&] { return std::max(asked_at, line.succeeded_at) + patience_; };
  ++line.waiting;
  while (line.dialling >= kMostAtOnce && Clock::now() < deadline())
    line.moved.wait_until(lock, deadline());
  --line.waiting;
  ++line.dialling;
  lock.unlock();
  Status status = dial();
  lock.lock();
  if (status.ok()) line.succeeded_at = Clock::now();
  line.moved.notify_one();
  if (--line.dialling == 0 && line.waiting == 0) lines_.erase(host);
  return status;
}

}  // namespace caravan
