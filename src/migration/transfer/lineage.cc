#include "migration/transfer/lineage.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>

#include "base/random.h"
#include "migration/transfer/words.h"

namespace caravan {
namespace {

// So many pages are judged by one.
constexpr int kSampleEvery = 16;

PageView page_in(std::span<const std::byte> pages, size_t index) {
  return pages.subspan(index * kPageBytes).first<kPageBytes>();
}

}  // namespace

void Differ::offer_bases(const Group& group, wire::Offer& offer) const {
  constexpr double kLeastReturn = 1.5;  // Pages spared for each base that is sent.
  std::map<std::string, std::vector<const GuestMemory*>> guests;
  for (const auto& vm : group)
    guests[vm->provenance().template_name.str()].push_back(&vm->memory());
  for (wire::Offer::Template& offered : *offer.mutable_templates()) {
    const auto own = guests.extract(offered.name());
    if (!own || own.mapped().size() < 2) continue;
    const auto count = static_cast<double>(own.mapped().size());
    offered.set_offers_rest(count * share_spared(offered, own.mapped()) > kLeastReturn);
  }
}

double Differ::share_spared(const wire::Offer::Template& offered,
                            std::span<const GuestMemory* const> guests) const {
  constexpr uint32_t kProbes = 256;
  constexpr size_t kSamples = 32;
  size_t samples = 0;
  size_t spared = 0;
  for (uint32_t probe = 0; probe < kProbes && samples < kSamples; ++probe) {
    const PageNumber page{static_cast<uint32_t>(to_range(mix(probe), offered.pages()))};
    const GuestMemory& memory = *guests[probe % guests.size()];
    if (get_bit(offered.mapped(), raw(page)) || raw(page) >= memory.pages()) continue;
    Pins base(store_);
    {
      const FramesLocked locked(store_);
      const TemplateIndex::Entry* const entry = store_.templates().find(identity_of(offered));
      if (entry == nullptr || entry->frames[page] == kZeroFrame) continue;
      ++samples;
      const FrameId frame = memory.identify(page);
      if (frame == kZeroFrame || shares_.find(frame)) continue;
      base.add(entry->frames[page]);
    }
    memory.read({&page, 1})->visit([&](size_t, PageView bytes) {
      std::array<std::byte, kMostDifferenceBytes> difference;
      const PageView from = store_.arena().read(base[0]);
      spared += kPageBytes - encode_words(bytes, from, difference.data()).value_or(kPageBytes);
    });
  }
  return samples == 0 ? 0 : static_cast<double>(spared) / static_cast<double>(samples * kPageBytes);
}

Status Differ::accept(const Group& group, const wire::Accept& accept) {
  if (accept.bases().empty()) return ok();
  const FramesLocked locked(store_);
  const std::vector<wire::Offer::Template>& templates = shares_.templates();
  if (accept.bases_size() != std::ssize(templates)) return protocol_error("wrong bases kept");
  std::map<std::string, const Source*> by_name;
  for (int i = 0; i < accept.bases_size(); ++i) {
    if (accept.bases(i) == wire::Accept::NO_BASES) continue;
    const Source& source = sources_.emplace_back(
        Source{static_cast<uint32_t>(i), identity_of(templates[i]), templates[i].first_share(),
               accept.bases(i) == wire::Accept::ALL_PAGES});
    by_name.emplace(templates[i].name(), &source);
  }
  for (const auto& vm : group) guests_.push_back(by_name[vm->provenance().template_name.str()]);
  return ok();
}

const Differ::Source* Differ::source_of(uint32_t guest) const {
  const Source* const source = guest < guests_.size() ? guests_[guest] : nullptr;
  return source != nullptr && (source->whole || shares_landed_) ? source : nullptr;
}

// A share that is alive here was so when its turn came, and so has been sent.
FrameId Differ::base_of(const Source& source, const TemplateIndex::Entry* entry,
                        uint32_t page) const {
  if (page >= source.identity.pages) return kZeroFrame;
  if (source.whole && entry != nullptr) return entry->frames[PageNumber{page}];
  return source.whole ? kZeroFrame
                      : shares_.frame(ShareId{source.first_share + page}).value_or(kZeroFrame);
}

void Differ::pin_bases(const Source& source, const wire::Pages& list, int every,
                       Pins& bases) const {
  const FramesLocked locked(store_);
  const TemplateIndex::Entry* const entry = store_.templates().find(source.identity);
  for (int i = 0; i < list.pages_size(); i += every)
    bases.add(base_of(source, entry, list.pages(i)));
}

bool Differ::is_worth_trying(const Source& source, const wire::Pages& list,
                             std::span<const std::byte> pages) const {
  Pins samples(store_);
  pin_bases(source, list, kSampleEvery, samples);
  for (size_t i = 0; i < samples.size(); ++i) {
    if (samples[i] != kZeroFrame &&
        resembles(page_in(pages, i * kSampleEvery), store_.arena().read(samples[i])))
      return true;
  }
  return false;
}

void Differ::shrink(wire::Frames& frames, Payload& payload) {
  std::span<std::byte> rest = payload.bytes().subspan(frames.shares_size() * kPageBytes);
  std::byte* end = rest.data();
  const auto keep = [&](size_t bytes) {
    if (end != rest.data()) std::memmove(end, rest.data(), bytes);
    end += bytes;
    rest = rest.subspan(bytes);
  };
  for (int index = 0; index < frames.private_pages_size(); ++index) {
    const wire::Pages& list = frames.private_pages(index);
    const Source* const source = source_of(list.guest());
    if (source == nullptr || !is_worth_trying(*source, list, rest)) {
      keep(list.pages_size() * kPageBytes);
      continue;
    }
    Pins bases(store_);
    pin_bases(*source, list, 1, bases);
    wire::Frames::Differences& differences = *frames.add_differences();
    differences.set_list(index);
    differences.set_template_index(source->index);
    differences.set_pages(make_bits(list.pages_size()));
    for (size_t i = 0; i < bases.size(); ++i) {
      const PageView base = store_.arena().read(bases[i]);
      const std::optional<size_t> size = bases[i] != kZeroFrame && resembles(page_in(rest, 0), base)
                                             ? encode_words(page_in(rest, 0), base, end)
                                             : std::nullopt;
      if (size) {
        set_bit(*differences.mutable_pages(), i);
        end += *size;
        rest = rest.subspan(kPageBytes);
      } else {
        keep(kPageBytes);
      }
    }
  }
  keep(rest.size());
  const size_t size = end - payload.bytes().data();
  bytes_spared_ += payload.size() - size;
  payload.resize(size);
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
  for (const wire::Offer::Template& offered : offer.templates()) {
    const TemplateIndex::Entry* const here = store_.templates().find(identity_of(offered));
    Accept::Bases kept = Accept::NO_BASES;
    if (here != nullptr && here->held) {
      kept = Accept::ALL_PAGES;
    } else if (offered.offers_rest() && take_room(3UL * offered.pages())) {
      kept = Accept::WITH_THE_REST;
    } else if (take_room(2UL * offered.pages())) {
      kept = Accept::ITS_SHARES;
    }
    Pins& pins = [&]() -> Pins& {
      const FramesLocked locked(store_);  // Frames that a peer sends too early look here.
      return templates_.emplace_back(store_);
    }();
    while (kept != Accept::NO_BASES && pins.size() < offered.pages()) {
      environment.yield();
      const FramesLocked locked(store_);
      kept = kept == Accept::ALL_PAGES ? pin_held(offered, pins)
                                       : pin_shares(offered, shares, kept, none, pins);
    }
    accept.add_bases(kept);
  }
}

wire::Accept::Bases Bases::pin_held(const wire::Offer::Template& offered, Pins& pins) {
  const TemplateIndex::Entry* const entry = store_.templates().find(identity_of(offered));
  if (entry == nullptr || !entry->held) return wire::Accept::NO_BASES;  // It has just been deleted.
  const size_t end = std::min<size_t>(pins.size() + kSliceEntries, offered.pages());
  for (uint32_t page = pins.size(); page < end; ++page) pins.add(entry->frames[PageNumber{page}]);
  return wire::Accept::ALL_PAGES;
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
  if (next == templates_.end()) return false;
  next->drop(kSliceEntries);
  return true;
}

Status Bases::pin_bases(const wire::Pages& list, const wire::Frames::Differences& differences,
                        Pins& bases) const {
  if (!fits_bits(differences.pages(), list.pages_size()))
    return protocol_error("differences of the wrong pages");
  const FramesLocked locked(store_);
  if (dropped_) return error(Code::kAborted, "the migration is over");
  if (differences.template_index() >= templates_.size())
    return protocol_error("differences from no template");
  const Pins& kept = templates_[differences.template_index()];
  for (int i = 0; i < list.pages_size(); ++i) {
    const bool differs = get_bit(differences.pages(), i);
    const FrameId base = differs && list.pages(i) < kept.size() ? kept[list.pages(i)] : kZeroFrame;
    if (differs && (base == kZeroFrame || store_.arena().absent(base)))
      return protocol_error("page {} differs from one that is not here", list.pages(i));
    bases.add(base);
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
  const auto copy = [&](size_t pages) {
    if (from.size() < pages * kPageBytes) return false;
    std::ranges::copy(from.first(pages * kPageBytes), to.begin());
    from = from.subspan(pages * kPageBytes);
    to = to.subspan(pages * kPageBytes);
    return true;
  };

  bool fits = copy(frames.shares_size());
  auto differences = frames.differences().begin();
  for (uint32_t index = 0; const wire::Pages& list : frames.private_pages()) {
    if (differences == frames.differences().end() || differences->list() != index) {
      fits = fits && copy(list.pages_size());
    } else {
      Pins bases(store_);
      RETURN_IF_ERROR(pin_bases(list, *differences++, bases));
      for (const FrameId base : bases.frames()) {
        if (base == kZeroFrame) {
          fits = fits && copy(1);
        } else {
          fits = fits && decode_words(from, store_.arena().read(base), to.first<kPageBytes>());
          to = to.subspan(kPageBytes);
        }
      }
    }
    ++index;
  }
  if (!fits || !copy(frames.undone_size()) || !from.empty() ||
      differences != frames.differences().end())
    return protocol_error("frames without their bytes");
  bytes_spared_ += whole.size() - payload.size();
  return ok();
}

}  // namespace caravan
