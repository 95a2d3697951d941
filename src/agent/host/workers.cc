#include "agent/host/workers.h"

#include <algorithm>

#include "base/trace.h"
namespace caravan {
namespace {

constexpr Duration kPatience = 1s;

}  // namespace

void Workers::Job::begin() {
  const Locked locked(workers_.lock_);
  open_ = true;
  ticked_at_ = workers_.lock_.now();
  ++workers_.jobs_;
  while (workers_.threads_ < workers_.wanted_threads()) workers_.add_thread();
  wake();
}

void Workers::Job::wake() {
  if (!open_) return;
  workers_.enqueue(*this);
  workers_.rouse();
}

void Workers::Job::tick() {
  const Instant now = workers_.lock_.now();
  // A slice that starts a process can hang with the disk, and must not hold up a drain of the host.
  if (queued_ && now - workers_.moved_at_ > kPatience) {
    workers_.moved_at_ = now;
    workers_.add_thread();
  }
  if (now - ticked_at_ < kPatience) return;
  ticked_at_ = now;
  wake();
}

void Workers::Job::end() {
  Locked locked(workers_.lock_);
  if (!std::exchange(open_, false)) return;
  while (queued_ || threads_ > 0) {
    tick();
    locked.unlock();
    rested_->wait(kPatience);
    locked.lock();
  }
  if (--workers_.jobs_ == 0) workers_.rouse();
}

// The other half of the processors is for the links' threads and the guests. The audit is bound by
// memory well before the upper limit.
unsigned Workers::wanted_threads() const {
  if (static const long n = knob("WORKERS", 0); n > 0 && jobs_ > 0) return n;
  return jobs_ == 0 ? 0 : std::clamp(platform_.processors() / 2, 2U, 32U);
}

void Workers::enqueue(Job& job) {
  if (std::exchange(job.queued_, true)) return;
  if (queue_.empty()) moved_at_ = lock_.now();
  queue_.push_back(&job);
}

void Workers::rouse() {
  lock_.on_release([this] { work_wanted_->signal(); });
}

void Workers::add_thread() {
  ++threads_;
  lock_.on_release([this] { platform_.spawn("work", [this] { serve(); }); });
}

void Workers::serve() {
  do {
    const Locked locked(lock_, /*background=*/true);
    while (!queue_.empty()) take_turn();
    if (threads_ > wanted_threads()) {
      if (--threads_ > wanted_threads()) rouse();
      return;
    }
  } while (work_wanted_->wait(1h));
}

void Workers::take_turn() {
  Job& job = *queue_.front();
  queue_.pop_front();
  moved_at_ = lock_.now();
  if (!queue_.empty()) rouse();  // Several signals may have merged into one.
  job.queued_ = false;
  ++job.threads_;
  while (job.slice_()) {
    lock_.yield();
    if (queue_.size() == (job.queued_ ? 1U : 0U)) continue;
    enqueue(job);
    break;
  }
  if (--job.threads_ == 0 && !job.open_) job.rested_->signal();
}

}  // namespace caravan
