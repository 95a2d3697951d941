#include "hypervisor/process/ringer.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/threads.h"

namespace caravan {

void Ringer::on_release(Ring ring) {
  {
    const MutexLock holding(mutex_);
    due_.push_back(std::move(ring));
  }
  lock_.on_release([this] { ring_all(); });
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
