#include "transfer/share_map.h"

namespace caravan {

std::optional<ShareId> ShareMap::enrol(Mapping mapping) {
  if (mapping.writable) return std::nullopt;
  if (const std::optional<ShareId> known = find(mapping.frame)) return known;
  // A template's frame is a share even with one user: the destination may have it, or want it for
  // a later group.
  if (store_.references(mapping.frame) == 1 && !store_.templates().origin(mapping.frame)) {
    return std::nullopt;
  }
  const ShareId share = number(mapping.frame);
  shares_[raw(share)] = store_.identity(mapping.frame);
  numbers_[mapping.frame] = share;
  ++count_;
  return share;
}

ShareId ShareMap::number(FrameId frame) {
  if (const auto origin = store_.templates().origin(frame)) {
    wire::Offer::Template& range = range_of(origin->slot);
    if (!get_bit(range.mapped(), raw(origin->page))) {
      set_bit(*range.mutable_mapped(), raw(origin->page));
      return ShareId{range.first_share() + raw(origin->page)};
    }
  }
  shares_.emplace_back();
  return ShareId{numbers() - 1};
}

wire::Offer::Template& ShareMap::range_of(TemplateSlot slot) {
  const TemplateIdentity& identity = store_.templates().entries().at(slot).identity;
  for (wire::Offer::Template& range : templates_) {
    if (range.name() == identity.name && range.digest() == identity.digest) return range;
  }
  wire::Offer::Template& range = templates_.emplace_back();
  range.set_name(identity.name);
  range.set_digest(identity.digest);
  range.set_pages(identity.pages);
  range.set_first_share(numbers());
  range.set_mapped(make_bits(identity.pages));
  shares_.resize(shares_.size() + identity.pages);
  return range;
}

std::optional<ShareId> ShareMap::find(FrameId frame) const {
  const ShareId share = numbers_[frame];
  if (raw(share) < numbers() && this->frame(share) == frame) return share;
  return std::nullopt;
}

std::optional<FrameId> ShareMap::frame(ShareId share) const {
  const FrameIdentity identity = shares_[raw(share)];
  if (identity.frame == kZeroFrame || !store_.current(identity)) return std::nullopt;
  return identity.frame;
}

}  // namespace caravan
