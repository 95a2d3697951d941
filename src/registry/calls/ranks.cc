#include "registry/calls/ranks.h"

#include <vector>

#include "base/threads.h"
#include "registry/calls/grounds.h"

namespace caravan {
namespace {

constexpr Duration kLongestIdle = 10s;  // Of a thread.
constexpr Duration kStuck = 1s;

}  // namespace

Rank rank_of(const calls::Request& request) {
  // A host must rejoin, after any member's start, before its next step is taken.
  if (request.has_rejoin() || (step_in(request) != nullptr && !request.has_probe()))
    return Rank::kCommit;
  if (request.has_sync()) return Rank::kLife;
  const bool of_a_migration = !migration_named(request).empty() || request.has_locate() ||
                              request.has_find_site() || request.has_find_bound() ||
                              request.has_cordon() || request.has_is_alive() ||
                              (request.has_find_host() && request.incarnation() != 0);
  return of_a_migration ? Rank::kMigration : Rank::kRest;
}

CallQueue::~CallQueue() {
  MutexLock lock(mutex_);
  ending_ = true;
  wanted_.notify_all();
  thread_ended_.wait(lock, [&]() REQUIRES(mutex_) { return threads_ == 0; });
}

bool CallQueue::is_moving() const { return now_() - served_at_ < kStuck; }

bool CallQueue::is_crowded() const {
  const MutexLock lock(mutex_);
  return running_ + std::ssize(waiting_) >= most_running_ / 4 && is_moving();
}

void CallQueue::add(Call call) {
  MutexLock lock(mutex_);
  bytes_ += call.bytes;
  waiting_.push_back({std::move(call), now_()});
  turn_away_overdue(lock);
  const bool needs_a_thread =
      threads_ < most_running_ && running_ + std::ssize(waiting_) > threads_;
  if (needs_a_thread) ++threads_;
  lock.unlock();
  if (needs_a_thread) {
    start_thread([this] { work(); });
  } else {
    wanted_.notify_one();
  }
}

CallQueue::Call CallQueue::take_first() {
  Call first = std::move(waiting_.front().call);
  waiting_.pop_front();
  bytes_ -= first.bytes;
  return first;
}

// The analysis cannot follow a lock that is passed in.
void CallQueue::turn_away_overdue(MutexLock& lock) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  std::vector<Call> overdue;
  const Instant limit = now_() - longest_wait_;
  while (!waiting_.empty() && (waiting_.front().since < limit || bytes_ > kMostBytes))
    overdue.push_back(take_first());
  if (overdue.empty()) return;
  const bool moving = is_moving();
  lock.unlock();
  for (const Call& call : std::exchange(overdue, {})) call.turn_away(moving);
  lock.lock();
}

void CallQueue::work() {
  ::pthread_setname_np(::pthread_self(), "host-call");
  MutexLock lock(mutex_);
  while (true) {
    turn_away_overdue(lock);
    wanted_.wait_for(lock, kLongestIdle,
                     [&]() REQUIRES(mutex_) { return ending_ || !waiting_.empty(); });
    if (waiting_.empty()) break;
    Call call = take_first();
    ++running_;
    lock.unlock();
    const bool served = std::exchange(call, {}).serve();
    lock.lock();
    --running_;
    if (served) served_at_ = now_();
  }
  --threads_;
  thread_ended_.notify_all();
}

}  // namespace caravan
