#include "migration/transfer/fetcher.h"

#include <algorithm>

namespace caravan {

void Fetcher::wait(GuestIndex guest, PageNumber page, Instant now) {
  const FrameId identity = group_[guest]->memory().identify(page);
  bool requested = false;
  for (const Waiter& waiter : waiters_) {
    if (waiter.identity != identity) continue;
    if (waiter.guest == guest && waiter.page == page) return;
    requested |= identity != kPrivatePage;
  }
  if (!requested) {
    add_page(*unsent_.mutable_pages(), guest, page);
    ++requests_;
  }
  waiters_.push_back({guest, page, identity, now});
  ++faults_;
}

std::vector<GuestIndex> Fetcher::landed(Instant now) {
  std::vector<GuestIndex> woken;
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (!group_[waiter.guest]->memory().present(waiter.page)) return false;
    latency_.record(now - waiter.since);
    Span& last = last_waits_[waiter.guest];
    last = {last.until == now ? std::min(last.since, waiter.since) : waiter.since, now};
    woken.push_back(waiter.guest);
    return true;
  });
  return woken;
}

void Fetcher::forget(GuestIndex guest) {
  // Another guest may be counting on its request, which is answered all the same.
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
