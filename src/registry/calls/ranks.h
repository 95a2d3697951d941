#pragma once

// What a member does with more calls than it can serve at once. Each rank of the hosts' calls has
// threads of its own and a queue, so no commit waits behind a heartbeat, nor that behind the rest.
// A call that waits holds no thread. One that has waited too long is told that the registry is
// busy.

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"

namespace caravan {
namespace calls {
class Request;
}

inline constexpr const char* kBusy = "the registry is busy";

// Whether a heartbeat has failed at a member that works, and has counted it as a sign of life.
inline bool is_busy(const Status& status) {
  return absl::IsUnavailable(status) && status.message() == kBusy;
}

enum class Rank { kCommit, kLife, kMigration, kRest };
Rank rank_of(const calls::Request& request);

// The calls of one rank, first come, first served. Thread-safe.
class CallQueue {
 public:
  static constexpr size_t kMostBytes = 64 << 20;  // Of the requests that wait.

  struct Call {
    std::function<bool()> serve;  // It says whether etcd has done its part.
    // In place of `serve`. It must not wait, and is told whether other calls are getting through.
    std::function<void(bool moving)> turn_away;
    size_t bytes = 0;
  };

  CallQueue(int threads, Duration longest_wait, std::function<Instant()> now = Clock::now)
      : most_running_(threads), longest_wait_(longest_wait), now_(std::move(now)) {}
  ~CallQueue();  // It waits for the calls that are under way.

  void add(Call call);
  // Whether many calls are under way and getting through, so that a slow answer is no fault.
  bool is_crowded() const;
  Duration longest_wait() const { return longest_wait_; }

 private:
  struct Waiting {
    Call call;
    Instant since;
  };

  bool is_moving() const REQUIRES(mutex_);
  Call take_first() REQUIRES(mutex_);
  void turn_away_overdue(MutexLock& lock) REQUIRES(mutex_);
  void work();

  const int most_running_;
  const Duration longest_wait_;
  const std::function<Instant()> now_;
  mutable Mutex mutex_;
  std::condition_variable wanted_;
  std::condition_variable thread_ended_;
  std::deque<Waiting> waiting_ GUARDED_BY(mutex_);
  size_t bytes_ GUARDED_BY(mutex_) = 0;
  int threads_ GUARDED_BY(mutex_) = 0;
  int running_ GUARDED_BY(mutex_) = 0;
  Instant served_at_ GUARDED_BY(mutex_){};
  bool ending_ GUARDED_BY(mutex_) = false;
};

// Counts people's calls, which each have a thread. One too many is refused at once, and its caller
// asks another member. Thread-safe.
class PeoplesCalls {
 public:
  static constexpr int kMostAtOnce = 512;

  struct Leave {
    void operator()(PeoplesCalls* all) const { --all->calls_; }
  };
  using Place = std::unique_ptr<PeoplesCalls, Leave>;

  Result<Place> enter() {
    Place place(this);
    if (++calls_ > kMostAtOnce) return Status(Code::kResourceExhausted, kBusy);
    return place;
  }

 private:
  std::atomic<int> calls_ = 0;
};

}  // namespace caravan
