#pragma once

#include <functional>
#include <list>

#include "agent/host/host.h"
#include "migration/save/save_file.h"

namespace caravan {

// Threads for work that waits for a disk, which the Workers of migrations must never do.
class Crew {
 public:
  using Buffers = SaveFile::Buffers;

  // `wanted` is asked before each step, and its failure ends the work.
  Crew(Host& host, const SaveFolder& folder, std::function<Status()> wanted)
      : host_(host), threads_(kThreadsForEachWrite * folder.depth()), wanted_(std::move(wanted)) {}

  // Each thread repeats `step` until that finds nothing to do, or some step fails. Steps are called
  // with the lock, which they may release, and with buffers that no other thread has.
  Status repeat(const std::function<Result<bool>(Buffers&)>& step) REQUIRES(host_lock);
  Status for_each(size_t count, const std::function<Status(size_t)>& step) REQUIRES(host_lock);
  // The same, for steps that are thread-safe and run without the lock.
  Status for_each_unlocked(size_t count, const std::function<Status(size_t)>& step)
      REQUIRES(host_lock);

  Instant stepped_at() const { return stepped_at_; }
  unsigned depth() const { return threads_ / kThreadsForEachWrite; }

  // Where the time has gone, for the log. It returns how long the phase took.
  Duration end_phase(std::string_view name);
  const std::string& phases() const { return phases_; }

 private:
  // The others copy, hash and pack meanwhile.
  static constexpr unsigned kThreadsForEachWrite = 3;

  Host& host_;
  const unsigned threads_;
  const std::function<Status()> wanted_;
  std::list<Buffers> spare_;
  Instant stepped_at_ = host_.lock.now();
  Instant phase_began_ = stepped_at_;
  std::string phases_;
};

}  // namespace caravan
