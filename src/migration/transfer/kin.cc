#include "migration/transfer/kin.h"

#include <algorithm>
#include <map>

#include "base/random.h"

namespace caravan {
namespace {

constexpr size_t kMostKin = 4;
constexpr size_t kProbesInAll = 1 << 15;  // They take a few milliseconds, with the host's lock.

bool has_shares_of_no_template(FrameStore& store, const ShareMap& shares) {
  const FramesLocked locked(store);
  uint64_t numbers = 0;
  for (const wire::Offer::Template& range : shares.templates()) numbers += range.pages();
  return shares.numbers() > numbers;
}

}  // namespace

// Guests of one size are probed at the same pages.
Kin::Kin(FrameStore& store, const Group& group, const ShareMap& shares)
    : store_(store), group_(group), shares_(shares) {
  if (!has_shares_of_no_template(store, shares)) return;
  const size_t probes = std::clamp<size_t>(kProbesInAll / group.size(), 8, 1024);
  std::map<std::pair<PageNumber, ShareId>, std::vector<GuestIndex>> users;
  PerGuest<std::vector<const std::vector<GuestIndex>*>> circles(group.size());
  for (const GuestIndex guest : group.indexes()) {
    const FramesLocked locked(store);
    for (size_t probe = 0; probe < probes; ++probe) {
      const PageNumber page{
          static_cast<uint32_t>(to_range(mix(probe), group[guest]->memory().memory_pages()))};
      const std::optional<ShareId> share = own_share_at(guest, page);
      if (!share) continue;
      std::vector<GuestIndex>& circle = users[{page, *share}];
      circle.push_back(guest);
      circles[guest].push_back(&circle);
    }
  }

  // The fewer share a frame, the later it was forked.
  kin_ = PerGuest<std::vector<GuestIndex>>(group.size());
  for (const GuestIndex guest : group.indexes()) {
    std::ranges::stable_sort(circles[guest], {}, &std::vector<GuestIndex>::size);
    std::vector<GuestIndex>& kin = kin_[guest];
    for (const std::vector<GuestIndex>* const circle : circles[guest]) {
      for (auto next = circle->begin(); next != circle->end() && kin.size() < kMostKin; ++next) {
        if (*next != guest && std::ranges::count(kin, *next) == 0) kin.push_back(*next);
      }
    }
  }
}

std::optional<ShareId> Kin::share_at(GuestIndex guest, PageNumber page) const {
  if (empty()) return std::nullopt;
  for (const GuestIndex other : kin_[guest]) {
    if (const std::optional<ShareId> share = own_share_at(other, page)) return share;
  }
  return std::nullopt;
}

std::optional<ShareId> Kin::own_share_at(GuestIndex guest, PageNumber page) const {
  const GuestMemory& memory = group_[guest]->memory();
  if (raw(page) >= memory.pages()) return std::nullopt;
  const FrameId frame = memory.identify(page);
  const std::optional<ShareId> share = shares_.find(frame);
  return share && !store_.templates().origin_or_claim(frame) ? share : std::nullopt;
}

}  // namespace caravan
