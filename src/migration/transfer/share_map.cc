#include "migration/transfer/share_map.h"

#include <array>
#include <utility>

namespace caravan {

void ShareMap::enrol(const GuestMemory& memory, PageNumber first, std::span<ShareId> shares) {
  std::array<FrameId, kEntriesPerHold> buffer{};
  CHECK(shares.size() <= buffer.size());
  const std::span frames = std::span(buffer).first(shares.size());
  memory.identify(first, frames);
  bool all_known = true;
  for (size_t i = 0; i < frames.size(); ++i) {
    const FrameId frame = frames[i];
    shares[i] = frame == kZeroFrame ? kZeros : find(frame).value_or(kPrivate);
    if (shares[i] != kPrivate || frame == kPrivatePage) continue;
    all_known = false;
    numbers_.prefault(frame);
    store_.prefetch(frame);
  }
  if (all_known) return;

  const FramesLocked locked(store_);
  memory.identify(first, frames);
  LastRange last;
  for (size_t i = 0; i < frames.size(); ++i) {
    if (shares[i] == kPrivate && frames[i] != kPrivatePage) shares[i] = enrol(frames[i], last);
  }
}

ShareId ShareMap::enrol(FrameId frame, LastRange& last) {
  if (frame == kZeroFrame) return kZeros;
  if (const std::optional<ShareId> known = find(frame)) return *known;
  // A template's frame is a share even with one user: the destination may have it, or want it for
  // a later group. The group's guests are residents, so what is claimed of their frames is true.
  if (store_.references(frame) == 1 && !store_.templates().origin_or_claim(frame)) return kPrivate;

  const ShareId share = number(frame, last);
  set_frame(share, frame);
  numbers_.store(frame, uint64_t{store_.identity(frame).generation} << 32 | (raw(share) + 1));
  ++count_;
  return share;
}

void ShareMap::enrol_rest(size_t template_index) {
  for (uint32_t page = 0;;) {
    const FramesLocked locked(store_);
    const wire::Offer::Template& range = templates_[template_index];
    const TemplateIndex::Entry* const entry = store_.templates().find(identity_of(range));
    if (entry == nullptr || page == range.pages()) return;
    for (const uint32_t end = std::min(page + kEntriesPerHold, range.pages()); page < end; ++page) {
      const FrameId frame = entry->frames[PageNumber{page}];
      if (frame != kZeroFrame && !get_bit(range.mapped(), page))
        set_frame(ShareId{range.first_share() + page}, frame);
    }
  }
}

void ShareMap::set_frame(ShareId share, FrameId frame) {
  std::vector<FrameIdentity>& slice = shares_[raw(share) / kSliceEntries];
  slice.resize(kSliceEntries);
  slice[raw(share) % kSliceEntries] = store_.identity(frame);
}

ShareId ShareMap::number(FrameId frame, LastRange& last) {
  const auto origin = store_.templates().origin_or_claim(frame);
  if (!origin) return ShareId{take_numbers(1)};
  if (last.range == nullptr || last.slot != origin->slot ||
      get_bit(last.range->mapped(), raw(origin->page)))
    last = {origin->slot, &range_for(*origin)};
  set_bit(*last.range->mutable_mapped(), raw(origin->page));
  return ShareId{last.range->first_share() + raw(origin->page)};
}

uint32_t ShareMap::take_numbers(uint32_t count) {
  const uint32_t first = std::exchange(numbers_used_, numbers_used_ + count);
  shares_.resize(numbers_used_ / kSliceEntries + 1);
  return first;
}

// A page that has two frames, which are yet to be merged, is in two ranges.
wire::Offer::Template& ShareMap::range_for(TemplateIndex::Origin origin) {
  const TemplateIdentity& identity = store_.templates().entries().at(origin.slot).identity;
  for (wire::Offer::Template& range : templates_) {
    if (range.name() == identity.name && range.digest() == identity.digest &&
        range.pages() == identity.pages && !get_bit(range.mapped(), raw(origin.page)))
      return range;
  }
  wire::Offer::Template& range = templates_.emplace_back();
  range.set_name(identity.name);
  range.set_digest(identity.digest);
  range.set_pages(identity.pages);
  range.set_first_share(take_numbers(identity.pages));
  range.set_mapped(make_bits(identity.pages));
  return range;
}

}  // namespace caravan
