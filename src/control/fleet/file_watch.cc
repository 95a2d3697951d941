#include "control/fleet/file_watch.h"

#include <algorithm>

namespace caravan {

std::vector<api::Template> FileWatch::finish() {
  stop_.request_stop();
  const MutexLock lock(mutex_);
  return latest_;
}

void FileWatch::run(const AgentClient& source) {
  constexpr Duration kLeastRest = 5s;
  constexpr Duration kRestAfterFailure = 250ms;
  constexpr int kRestPerWork = 20;  // The source has a drain to send.
  const std::stop_token stop = stop_.get_token();
  while (!stop.stop_requested()) {
    const Instant began = Clock::now();
    const Result<std::vector<api::Template>> read = source.check_templates({}, stop);
    const Duration rest =
        read.ok() ? std::max(kLeastRest, kRestPerWork * (Clock::now() - began)) : kRestAfterFailure;
    MutexLock lock(mutex_);
    if (read.ok()) latest_ = *read;
    idle_.wait_for(lock, stop, rest, [] { return false; });
  }
}

}  // namespace caravan
