#include "base/probe.h"
#include "migration/policy/page_order.h"

#include <algorithm>
#include <utility>

#include "migration/policy/tuning.h"

namespace caravan::policy {
namespace {

// Shares may have gone since they were counted, so only private pages count towards its room.
class List {
 public:
  List(const Situation& now, size_t room) : now_(now), room_(room) {}

  void add(PageSource source) { sources_.push_back(source); }
  void add(std::span<const GuestIndex> guests, int heat) {
    for (const GuestIndex guest : guests) {
      if (pages_ >= room_) return;
      const uint32_t pages = now_.guests[guest].by_heat[heat];
      if (pages > 0) add(PrivatePages{guest, heat});
      pages_ += pages;
    }
  }
  void add_hot(std::span<const GuestIndex> guests) {
    for (int heat = kHottest; heat > 0; --heat) add(guests, heat);
  }
  PageSources take() { return std::move(sources_); }

 private:
  const Situation& now_;
  const size_t room_;
  size_t pages_ = 0;
  PageSources sources_;
};

}  // namespace

Guests incomplete(const Situation& now) {
  Guests guests = now.guests.where(
      [](const GuestFigures& guest) { return guest.place == Place::kAway && guest.backlog > 0; });
  std::ranges::stable_sort(guests, {}, [&](GuestIndex guest) { return now.guests[guest].left_at; });
  return guests;
}

PageSources next_pages(const Situation& now, const Queue& queue, size_t room, bool follow_fault) {
  const auto& [lacking, wave, line] = queue;
  List list(now, room);
  list.add_hot(lacking);
  if (follow_fault && now.last_fault && !lacking.empty()) list.add(*now.last_fault);
  if (now.shares_left > 0) list.add(Shares{});
  list.add(lacking, 0);
  for (int heat = 0; heat <= kHottest; ++heat) list.add(wave, heat);
  list.add(line, 0);
  return list.take();
}

bool gives_head_start(Duration round_trip) { return round_trip < kLongestPathForHeadStart; }

PageSources head_start(const Situation& now, size_t room) {
  List list(now, room);
  list.add_hot(incomplete(now));
  return list.take();
}

size_t bulk_pages(double proven_pages_per_s) {
  return std::clamp(static_cast<size_t>(proven_pages_per_s * to_seconds(kBatchTime)),
                    kLeastBatchPages, kMostBatchPages);
}

size_t messages_ahead(double proven_pages_per_s) {
  const auto pages = static_cast<size_t>(proven_pages_per_s * to_seconds(kChosenAhead));
  // No fault can have a page that was chosen, so this is only for links that one stream cannot
  // fill.
  constexpr size_t kFewest = 3;
  const size_t messages = std::min<size_t>(XS(QUEUE, 1) * pages / kMostBatchPages, XS(QUEUE, 1) * kMostMessagesAhead);
  return messages < kFewest ? 0 : messages;
}

size_t control_pages(double proven_pages_per_s) {
  return std::min(kMostControlPages, bulk_pages(proven_pages_per_s));
}

}  // namespace caravan::policy
