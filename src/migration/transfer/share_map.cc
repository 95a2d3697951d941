#include "migration/transfer/share_map.h"

#include <utility>

namespace caravan {

ShareId ShareMap::add(FrameId frame) {
  const ShareId share = number(frame);
  std::vector<FrameIdentity>& slice = shares_[raw(share) / kSliceEntries];
  slice.resize(kSliceEntries);
  slice[raw(share) % kSliceEntries] = store_.identity(frame);
  numbers_[frame] = share;
  ++count_;
  return share;
}

ShareId ShareMap::number(FrameId frame) {
  const auto origin = store_.templates().origin_or_claim(frame);
  if (!origin) return ShareId{take_numbers(1)};
  wire::Offer::Template& range = range_for(*origin);
  set_bit(*range.mutable_mapped(), raw(origin->page));
  return ShareId{range.first_share() + raw(origin->page)};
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
