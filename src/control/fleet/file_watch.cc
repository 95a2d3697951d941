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
  constexpr int kRestPerWork = 20;  // The source has a drain to send.
  const std::stop_token stop = stop_.get_token();
  while (!stop.stop_requested()) {
    const Instant began = Clock::now();
    const Result<std::vector<api::Template>> read = source.check_templates({}, stop);
    const Duration took = read.ok() ? Clock::now() - began : Duration::zero();
    MutexLock lock(mutex_);
    if (read.ok()) latest_ = *read;
    idle_.wait_for(lock, stop, std::max(kLeastRest, kRestPerWork * took), [] { return false; });
  }
}

}  // namespace caravan
