#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <deque>
#include <list>
#include <string>
#include <thread>
#include <vector>

#include "lab/bench/guest_client.h"

namespace caravan {

// How long clients waited, over some stretch of time.
struct Waits {
  uint64_t replies = 0;
  double p50_ms = 0;  // These two are over all replies.
  double p99_ms = 0;
  double median_stall_ms = 0;  // These two are over guests. A guest's stall is its longest wait.
  double max_stall_ms = 0;
  std::string worst_guest;
};

// A GuestClient on each of many guests, run by a few threads from construction until `finish`.
class ClientCrowd {
 public:
  struct Target {
    std::string name;
    Endpoint address;
  };

  // The mean time from a reply to the next request: 5 ms, so that no stall worth reporting goes
  // unseen, until there are so many clients that their requests would swamp the machine.
  static Duration think_time(size_t clients);

  ClientCrowd(const std::vector<Target>& targets, uint64_t seed);

  // Returns once every client page of every guest has been written.
  Status warm_up(Duration timeout);
  // The longest wait that has ended since this was last asked.
  Duration take_longest_wait() { return longest_wait_.exchange({}); }
  // Lets open requests finish, and stops. Fails if a reply was ever wrong, or one does not come.
  Status finish(Duration timeout);

  // These two are for after `finish`.

  // Of the requests that were open at any time from `begin` to `end`.
  Waits waits_between(Instant begin, Instant end) const;
  const ClientValues& values_of(const std::string& guest) const;

 private:
  struct Member : GuestClient {
    using GuestClient::GuestClient;
    std::deque<Reply> replies;
  };
  struct Team {
    Fd epoll;
    std::list<Member> members;
  };

  void serve(Team& team, const std::stop_token& stop);
  void advance(Member& member);

  std::vector<Team> teams_;
  std::atomic<Instant> give_up_at_ = kNever;  // Once this is set, no new request is made.
  std::atomic<Duration> longest_wait_{};

  absl::Mutex mutex_;
  size_t cold_ ABSL_GUARDED_BY(mutex_);  // Guests with a client page that is not written yet.
  Status failure_ ABSL_GUARDED_BY(mutex_);

  std::vector<std::jthread> threads_;
};

}  // namespace caravan
