#include "migration/transfer/fetcher.h"

#include <algorithm>

namespace caravan {

void Fetcher::wait(GuestIndex guest, PageNumber page, Instant now) {
  const FrameId identity = group_[guest]->memory().identify(page);
  bool covered = false;
  for (const Waiter& waiter : waiters_) {
    if (waiter.identity != identity) continue;
    if (waiter.guest == guest && waiter.page == page) return;
    covered |= waiter.covered && identity != kPrivatePage;
  }
  const MutexLock lock(mutex_);
  waiters_.push_back({guest, page, identity, now, covered});
  ++faults_;
}

bool Fetcher::has_requests() const { return !std::ranges::all_of(waiters_, &Waiter::covered); }

wire::Fetch Fetcher::take_requests() {
  wire::Fetch fetch;
  for (Waiter& asker : waiters_) {
    if (std::exchange(asker.covered, true)) continue;
    add_page(*fetch.mutable_pages(), asker.guest, asker.page);
    ++requests_;
    if (asker.identity == kPrivatePage) continue;
    for (Waiter& other : waiters_) other.covered |= other.identity == asker.identity;
  }
  return fetch;
}

bool Fetcher::any_landed() const {
  const MutexLock lock(mutex_);
  return std::ranges::any_of(waiters_, [&](const Waiter& waiter) {
    return group_[waiter.guest]->memory().present(waiter.page);
  });
}

std::vector<GuestIndex> Fetcher::landed(Instant now) {
  std::vector<GuestIndex> woken;
  const MutexLock lock(mutex_);
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (!group_[waiter.guest]->memory().present(waiter.page)) return false;
    latency_.record(now - waiter.since);
    woken.push_back(waiter.guest);
    return true;
  });
  return woken;
}

void Fetcher::forget(GuestIndex guest) {
  const MutexLock lock(mutex_);
  // Another guest may be counting on a request that it has sent, which is answered all the same.
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.guest == guest; });
}

std::optional<Instant> Fetcher::waiting_since(GuestIndex guest) const {
  const auto first = std::ranges::find(waiters_, guest, &Waiter::guest);
  if (first == waiters_.end()) return std::nullopt;
  return first->since;
}

void Fetcher::tally(wire::Tally& tally) const {
  tally.set_faults(faults_);
  tally.set_fault_requests(requests_);
  tally.set_fault_median_us(latency_.quantile(0.5) / 1us);
  tally.set_fault_p99_us(latency_.quantile(0.99) / 1us);
  tally.set_fault_max_us(latency_.max() / 1us);
}

}  // namespace caravan
