#include "hypervisor/process/ringer.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/threads.h"

namespace caravan {

Ringer::Ringer(HostLock& lock) : lock_(lock) {
  thread_ = own_thread([this] {
    ::pthread_setname_np(::pthread_self(), "ring");
    while (many_due_.wait(1h)) ring_all();
  });
}

void Ringer::on_release(Ring ring) {
  {
    const MutexLock holding(mutex_);
    due_.push_back(std::move(ring));
  }
  lock_.on_release([this] { ring_or_pass_on(); });
}

// Each guest that wakes may be given the caller's processor, and a crowd's checkpoints all pass
// through one caller. But for a few guests, one more thread to wake would only add to their wait.
void Ringer::ring_or_pass_on() {
  constexpr size_t kFew = 4;
  MutexLock holding(mutex_);
  const bool many = due_.size() > kFew;
  holding.unlock();
  many ? many_due_.signal() : ring_all();
}

void Ringer::ring_all() {
  constexpr size_t kWorthAThread = 100;
  constexpr size_t kMostHelpers = 7;
  const std::vector<Ring> rings = [&] {
    const MutexLock holding(mutex_);
    return std::exchange(due_, {});
  }();
  std::atomic<size_t> taken = 0;
  const auto ring_some = [&] {
    for (size_t next = taken++; next < rings.size(); next = taken++) rings[next]();
  };
  std::vector<Task> helpers;
  while (helpers.size() < std::min(rings.size() / kWorthAThread, kMostHelpers))
    helpers.emplace_back(ring_some);
  ring_some();
}

}  // namespace caravan
