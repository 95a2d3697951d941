#include "migration/transfer/line_sums.h"

#include <algorithm>
#include <bit>

#include "base/random.h"

namespace caravan {

LineSums::Sums LineSums::Sums::of(PageView page, uint64_t seed) {
  static_assert(kSide * kSide * kLineBytes == kPageBytes);
  Sums sums;
  for (size_t line = 0; line < kSide * kSide; ++line) {
    const uint64_t hash = mix(hash_bytes(page.subspan(line * kLineBytes, kLineBytes), seed), line);
    sums.rows[line / kSide] += hash;
    sums.columns[line % kSide] += hash;
  }
  return sums;
}

Lines LineSums::Sums::changed_since(const Sums& earlier) const {
  Lines in_a_row = 0;
  for (size_t column = 0; column < kSide; ++column) {
    if (columns[column] != earlier.columns[column]) in_a_row |= Lines{1} << column;
  }
  Lines lines = 0;
  for (size_t row = 0; row < kSide; ++row) {
    if (rows[row] != earlier.rows[row]) lines |= in_a_row << (row * kSide);
  }
  return lines;
}

LineSums::Page* LineSums::Guest::find_or_add(uint32_t page) {
  if (const auto found = places.find(page); found != places.end()) return &pages[found->second];
  if (pages.size() == room) return nullptr;
  places.emplace(page, static_cast<uint32_t>(pages.size()));
  pages.push_back({.stamp = unseen_up_to});
  return &pages.back();
}

void LineSums::Guest::set_state(Page& page, Page::State state) {
  if (page.state == Page::State::kKept) --outlook.pages_kept;
  if (state == Page::State::kKept) ++outlook.pages_kept;
  page.state = state;
}

void LineSums::watch(GuestIndex guest, uint32_t pages, uint64_t seed) {
  const MutexLock lock(mutex_);
  if (room_ == 0 || guests_.contains(guest)) return;
  has_watched_ = true;
  Guest& watched = guests_[guest];
  watched.seed = seed;
  watched.room = std::min(pages, room_);
  watched.unseen_up_to = last_stale_;
  watched.places.reserve(watched.room);
  watched.pages.reserve(watched.room);
  room_ -= watched.room;
}

void LineSums::forget(GuestIndex guest) {
  if (!has_watched_) return;
  const MutexLock lock(mutex_);
  if (const auto gone = guests_.extract(guest)) room_ += gone.mapped().room;
}

LineSums::Outlook LineSums::outlook(GuestIndex guest) {
  if (!has_watched_) return {};
  const MutexLock lock(mutex_);
  const auto watched = guests_.find(guest);
  return watched != guests_.end() ? watched->second.outlook : Outlook{};
}

void LineSums::distrust_up_to(uint32_t stamp) {
  const MutexLock lock(mutex_);
  guests_.clear();
  room_ = kMostPages;
  last_stale_ = std::max(last_stale_, stamp);
}

void LineSums::note(const wire::Stale& stale, uint32_t settled) {
  const MutexLock lock(mutex_);
  last_stale_ = stale.stamp();
  for (const wire::Pages& list : stale.pages()) {
    const auto watched = guests_.find(GuestIndex{list.guest()});
    if (watched == guests_.end()) continue;
    for (const uint32_t number : list.pages()) {
      Page* const page = watched->second.find_or_add(number);
      if (page == nullptr) continue;  // Nor will it ever have a record.
      const bool kept = page->state == Page::State::kSent && page->stamp <= settled;
      watched->second.set_state(*page, kept ? Page::State::kKept : Page::State::kUnknown);
      page->stamp = stale.stamp();
    }
  }
}

std::vector<Lines> LineSums::compare(const wire::Pages& list, uint32_t stamp,
                                     std::span<const std::byte> bytes) {
  if (!has_watched_) return {};
  const GuestIndex guest{list.guest()};
  MutexLock lock(mutex_);
  if (!guests_.contains(guest)) return {};
  const uint64_t seed = guests_.at(guest).seed;
  lock.unlock();
  std::vector<Sums> sums(list.pages_size());
  for (size_t i = 0; i < sums.size(); ++i)
    sums[i] = Sums::of(bytes.subspan(i * kPageBytes).first<kPageBytes>(), seed);

  lock.lock();
  const auto watched = guests_.find(guest);
  if (watched == guests_.end()) return {};
  std::vector<Lines> changed(sums.size(), kAllLines);
  for (int i = 0; i < list.pages_size(); ++i) {
    Page* const page = watched->second.find_or_add(list.pages(i));
    if (page == nullptr || stamp < page->stamp) continue;  // The latter is old news already.
    if (stamp == page->stamp) {                            // It is packed a second time.
      watched->second.set_state(*page, Page::State::kUnknown);
      continue;
    }
    if (page->state == Page::State::kKept) {
      constexpr double kPagesRemembered = 16;
      changed[i] = sums[i].changed_since(page->sums);
      const double spared =
          static_cast<double>(std::popcount(~changed[i]) * kLineBytes) / kPageBytes;
      double& share = watched->second.outlook.share_spared;
      share += (spared - share) / kPagesRemembered;
    }
    watched->second.set_state(*page, Page::State::kSent);
    page->stamp = stamp;
    page->sums = sums[i];
  }
  return changed;
}

}  // namespace caravan
