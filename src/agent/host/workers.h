#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "agent/host/platform.h"
#include "hypervisor/host_lock.h"

namespace caravan {

// The threads that survey, build and audit for all of a host's migrations. Their number goes by the
// processors, so a hundred migrations at once leave heartbeats as much time as one does. They exist
// only while there is a job.
class Workers {
 public:
  // Work that comes in slices. Jobs take turns, and one that is alone can have every thread.
  class Job {
   public:
    // `slice` is called with the lock, which it may release, and returns whether there is more.
    Job(Workers& workers, std::function<bool()> slice)
        : workers_(workers), slice_(std::move(slice)) {}

    void begin() EXCLUDES(host_lock);
    // Sets one more thread to it, until a slice says that there is no more.
    void wake() REQUIRES(host_lock);
    // For a clock to call. Now and then it wakes the job unasked, and sees that it gets its turn.
    void tick() REQUIRES(host_lock);
    // Waits for the work that it has been woken for. No slice is called after that.
    void end() EXCLUDES(host_lock);

   private:
    friend class Workers;

    Workers& workers_;
    const std::function<bool()> slice_;
    const std::unique_ptr<Platform::Wakeup> rested_ = workers_.platform_.make_wakeup();
    bool open_ GUARDED_BY(host_lock) = false;
    bool queued_ GUARDED_BY(host_lock) = false;
    unsigned threads_ GUARDED_BY(host_lock) = 0;
    Instant ticked_at_ GUARDED_BY(host_lock){};
  };

  Workers(Platform& platform, HostLock& lock) : platform_(platform), lock_(lock) {}

 private:
  void enqueue(Job& job) REQUIRES(host_lock);
  void rouse() REQUIRES(host_lock);
  void add_thread() REQUIRES(host_lock);
  void serve();
  void take_turn() REQUIRES(host_lock);
  unsigned wanted_threads() const REQUIRES(host_lock);

  Platform& platform_;
  HostLock& lock_;
  const std::unique_ptr<Platform::Wakeup> work_wanted_ = platform_.make_wakeup();
  std::deque<Job*> queue_ GUARDED_BY(host_lock);
  unsigned jobs_ GUARDED_BY(host_lock) = 0;
  unsigned threads_ GUARDED_BY(host_lock) = 0;
  Instant moved_at_ GUARDED_BY(host_lock){};  // When the queue last began, or lost its head.
};

}  // namespace caravan
