#include "migration/transfer/fetcher.h"

#include <algorithm>

namespace caravan {

void Fetcher::wait(GuestIndex guest, PageNumber page, FrameId frame, Instant now) {
  std::vector<Waiter>& waiters = waiters_[frame];
  if (std::ranges::find(waiters, guest, &Waiter::guest) != waiters.end()) return;
  if (waiters.empty()) {
    add_page(*unsent_.mutable_pages(), guest, page);
    ++requests_;
  }
  waiters.push_back({guest, now});
  ++faults_;
}

std::vector<GuestIndex> Fetcher::landed(std::span<const FrameId> frames, Instant now) {
  std::vector<GuestIndex> woken;
  for (const FrameId frame : frames) {
    if (waiters_.empty()) break;
    const auto waiters = waiters_.extract(frame);
    if (waiters.empty()) continue;
    for (const Waiter& waiter : waiters.mapped()) {
      latency_.record(now - waiter.since);
      woken.push_back(waiter.guest);
    }
  }
  return woken;
}

void Fetcher::tally(wire::Tally& tally) const {
  tally.set_faults(faults_);
  tally.set_fault_requests(requests_);
  tally.set_fault_median_us(latency_.quantile(0.5) / 1us);
  tally.set_fault_p99_us(latency_.quantile(0.99) / 1us);
  tally.set_fault_max_us(latency_.max() / 1us);
}

}  // namespace caravan
