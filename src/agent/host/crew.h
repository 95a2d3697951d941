#pragma once

#include <functional>

#include "agent/host/host.h"

namespace caravan {

// Threads for work that waits for a disk, which the Workers of migrations must never do.
class Crew {
 public:
  // `meanwhile` is called now and then, in the caller's thread. Its failure ends the work.
  Crew(Host& host, std::function<Status()> meanwhile)
      : host_(host), meanwhile_(std::move(meanwhile)) {}

  // Each thread repeats `step` until that finds nothing to do, or some step fails. Steps are called
  // with the lock, which they may release.
  Status repeat(const std::function<Result<bool>()>& step) REQUIRES(host_lock);
  Status for_each(size_t count, const std::function<Status(size_t)>& step) REQUIRES(host_lock);
  // The same, for steps that are thread-safe and run without the lock.
  Status for_each_unlocked(size_t count, const std::function<Status(size_t)>& step)
      REQUIRES(host_lock);
  Duration idle_for() const { return host_.lock.now() - stepped_at_; }  // Within one of those.

 private:
  Host& host_;
  const std::function<Status()> meanwhile_;
  Instant stepped_at_;
};

}  // namespace caravan
