#include <algorithm>

#include "migration/transfer/lineage.h"
#include "migration/transfer/words.h"

namespace caravan {
namespace {

// Fills `to` off the front of `from`. False if that is too short.
bool take_whole(std::span<const std::byte>& from, std::span<std::byte> to) {
  if (from.size() < to.size()) return false;
  std::ranges::copy(from.first(to.size()), to.begin());
  from = from.subspan(to.size());
  return true;
}

}  // namespace

std::span<const FrameId> Bases::pin_if_held(const wire::Offer::Template& offered,
                                            Environment& environment) {
  Pins& pins = [&]() -> Pins& {
    const FramesLocked locked(store_);  // Frames that a peer sends too early look here.
    return templates_.emplace_back(store_);
  }();
  for (; pins.size() < offered.pages(); environment.yield()) {
    const FramesLocked locked(store_);
    const TemplateIndex::Entry* const entry = store_.templates().find(identity_of(offered));
    if (entry == nullptr || !entry->held) break;
    pins.reserve(offered.pages());
    const std::span<const FrameId> rest = entry->frames.slots().subspan(pins.size());
    for (const FrameId frame : rest.first(std::min<size_t>(rest.size(), kSliceEntries)))
      pins.add(frame);
  }
  return pins.frames();
}

// A share that all of its pages have left would be freed but for its pin, and the rest of a
// template is no part of the group. So those are kept only where there is ample room beyond all
// reservations.
void Bases::keep(const wire::Offer& offer, Environment& environment, ShareFrames shares,
                 wire::Accept& accept) {
  using Accept = wire::Accept;
  uint64_t room = store_.room();
  const auto take_room = [&](uint64_t frames) {
    if (frames > room) return false;
    room -= frames;
    return keeps_shares_ = true;
  };
  Reservation none(store_);
  for (size_t index = 0; const wire::Offer::Template& offered : offer.templates()) {
    Pins& pins = templates_.at(index++);
    Accept::Bases kept = Accept::NO_BASES;
    if (pins.size() > 0) {  // With only some, it was deleted while they were being pinned.
      if (pins.size() == offered.pages()) kept = Accept::ALL_PAGES;
    } else if (offered.offers_rest() && take_room(3UL * offered.pages())) {
      kept = Accept::WITH_THE_REST;
    } else if (take_room(2UL * offered.pages())) {
      kept = Accept::ITS_SHARES;
    }
    while (kept != Accept::NO_BASES && pins.size() < offered.pages()) {
      environment.yield();
      const FramesLocked locked(store_);
      kept = pin_shares(offered, shares, kept, none, pins);
    }
    accept.add_bases(kept);
  }
  uint64_t others = offer.share_numbers();
  for (const wire::Offer::Template& offered : offer.templates())
    others -= std::min<uint64_t>(others, offered.pages());
  if (!offer.wants_all_shares() || !take_room(2 * others)) return;
  pin_other_shares(offer, environment, shares);
  accept.set_keeps_all_shares(true);
}

void Bases::pin_other_shares(const wire::Offer& offer, Environment& environment,
                             ShareFrames shares) {
  for (uint32_t first = 0; first < offer.share_numbers(); first += kSliceEntries) {
    environment.yield();
    const FramesLocked locked(store_);
    for (uint32_t share = first; share < std::min(first + kSliceEntries, offer.share_numbers());
         ++share) {
      const FrameIdentity& placed = shares(ShareId{share});
      const bool other =
          store_.current(placed) && !store_.templates().origin_or_claim(placed.frame);
      other_shares_.add(other ? placed.frame : kZeroFrame);
    }
  }
}

wire::Accept::Bases Bases::pin_shares(const wire::Offer::Template& offered, ShareFrames shares,
                                      wire::Accept::Bases kept, Reservation& none, Pins& pins) {
  const size_t end = std::min<size_t>(pins.size() + kSliceEntries, offered.pages());
  for (uint32_t page = pins.size(); page < end; ++page) {
    FrameIdentity& share = shares(ShareId{offered.first_share() + page});
    if (share.frame == kZeroFrame && kept == wire::Accept::WITH_THE_REST) {
      if (const std::optional<FrameId> frame = pins.add_new(none)) {
        store_.arena().set_absent(*frame, true);
        share = store_.identity(*frame);
        continue;
      }
      kept = wire::Accept::ITS_SHARES;
    }
    pins.add(store_.current(share) ? share.frame : kZeroFrame);
  }
  return kept;
}

bool Bases::drop_some() {
  {
    const FramesLocked locked(store_);
    dropped_ = true;
  }
  const auto next = std::ranges::find_if(templates_, &Pins::size);
  Pins& pins = next != templates_.end() ? *next : other_shares_;
  if (pins.size() == 0) return false;
  pins.drop(kSliceEntries);
  return true;
}

Status Bases::pin_bases(const wire::Pages& list, const wire::Frames::Differences& differences,
                        Pins& bases) const {
  const FramesLocked locked(store_);
  if (dropped_) return error(Code::kAborted, "the migration is over");
  const auto at = [](const Pins& kept, uint32_t i) {
    return i < kept.size() ? kept[i] : kZeroFrame;
  };
  for (int i = 0; i < list.pages_size(); ++i) {
    const Base base = Base::of(differences.bases(i));
    FrameId frame = kZeroFrame;
    if (base.kind == Base::Kind::kShare) frame = at(other_shares_, base.number);
    if (base.kind == Base::Kind::kTemplate && differences.template_index() < templates_.size())
      frame = at(templates_[differences.template_index()], list.pages(i));
    const bool needed = base.kind == Base::Kind::kShare || base.kind == Base::Kind::kTemplate;
    if (needed && (frame == kZeroFrame || store_.arena().absent(frame)))
      return protocol_error("page {} differs from one that is not here", list.pages(i));
    bases.add(frame);
  }
  return ok();
}

Status Bases::restore(const wire::Pages& list, const wire::Frames::Differences& differences,
                      uint32_t stamp, std::span<const std::byte>& from, std::span<std::byte> to) {
  if (differences.bases_size() != list.pages_size() ||
      (!differences.slots().empty() && differences.slots_size() != list.pages_size()))
    return protocol_error("differences of the wrong pages");
  Pins bases(store_);
  RETURN_IF_ERROR(pin_bases(list, differences, bases));
  for (int i = 0; i < list.pages_size(); ++i) {
    const MutablePageView page = to.subspan(i * kPageBytes).first<kPageBytes>();
    const Base base = Base::of(differences.bases(i));
    if (base.kind == Base::Kind::kSlot) {
      RETURN_IF_ERROR(landed_pages_.restore(base.number, stamp, from, page));
    } else if (base.kind == Base::Kind::kNone
                   ? !take_whole(from, page)
                   : !decode_words(from, store_.arena().read(bases[i]), page)) {
      return protocol_error("frames without their bytes");
    }
    if (!differences.slots().empty() && differences.slots(i) != 0)
      RETURN_IF_ERROR(landed_pages_.keep(differences.slots(i) - 1, stamp, page));
  }
  return ok();
}

Status Bases::restore(const wire::Frames& frames, const Payload& payload, Payload& whole) {
  size_t count = frames.shares_size() + frames.undone_size();
  for (const wire::Pages& list : frames.private_pages()) count += list.pages_size();
  if (count > Message::kMaxPartBytes / kPageBytes) return protocol_error("too many differences");
  whole.resize(count * kPageBytes);
  std::span<const std::byte> from = payload.bytes();
  std::span<std::byte> to = whole.bytes();
  const auto next_pages = [&](size_t pages) {
    return std::exchange(to, to.subspan(pages * kPageBytes)).first(pages * kPageBytes);
  };

  bool fits = take_whole(from, next_pages(frames.shares_size()));
  auto differences = frames.differences().begin();
  for (uint32_t index = 0; const wire::Pages& list : frames.private_pages()) {
    const std::span<std::byte> pages = next_pages(list.pages_size());
    if (differences == frames.differences().end() || differences->list() != index) {
      fits = fits && take_whole(from, pages);
    } else if (fits) {
      RETURN_IF_ERROR(restore(list, *differences++, frames.stamp(), from, pages));
    }
    ++index;
  }
  if (!fits || !take_whole(from, to) || !from.empty() || differences != frames.differences().end())
    return protocol_error("frames without their bytes");
  bytes_spared_ += whole.size() - std::min(whole.size(), payload.size());
  return ok();
}

}  // namespace caravan
