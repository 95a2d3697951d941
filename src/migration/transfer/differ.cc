#include <algorithm>
#include <array>
#include <cstring>
#include <map>

#include "base/random.h"
#include "migration/transfer/lineage.h"
#include "migration/transfer/words.h"

namespace caravan {
namespace {

// So many pages are judged by one.
constexpr int kSampleEvery = 16;
constexpr size_t kAncestorsOfAPage = 2;

PageView page_in(std::span<const std::byte> pages, size_t index) {
  return pages.subspan(index * kPageBytes).first<kPageBytes>();
}

size_t bytes_spared_by(PageView base, const GuestMemory& memory, PageNumber page) {
  size_t spared = 0;
  memory.read({&page, 1})->visit([&](size_t, PageView bytes) {
    std::array<std::byte, kMostDifferenceBytes> difference;
    spared = kPageBytes - encode_words(bytes, base, difference.data()).value_or(kPageBytes);
  });
  return spared;
}

bool says_nothing(const wire::Frames::Differences& differences) {
  const auto is_zero = [](uint64_t code) { return code == 0; };
  return std::ranges::all_of(differences.bases(), is_zero) &&
         std::ranges::all_of(differences.slots(), is_zero);
}

}  // namespace

void Differ::offer_bases(const Group& group, wire::Offer& offer) {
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
  kin_.emplace(store_, group, shares_);
  offer.set_wants_all_shares(forks_resemble_their_kin(group));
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
    spared += bytes_spared_by(store_.arena().read(base[0]), memory, page);
  }
  return samples == 0 ? 0 : static_cast<double>(spared) / static_cast<double>(samples * kPageBytes);
}

bool Differ::forks_resemble_their_kin(const Group& group) const {
  constexpr uint32_t kProbes = 8192;
  constexpr size_t kSamples = 16;
  size_t samples = 0;
  for (uint32_t probe = 0; !kin_->empty() && probe < kProbes && samples < kSamples; ++probe) {
    const GuestIndex guest{static_cast<uint32_t>(to_range(mix(probe, 1), group.size()))};
    const GuestMemory& memory = group[guest]->memory();
    const PageNumber page{static_cast<uint32_t>(to_range(mix(probe, 2), memory.memory_pages()))};
    Pins base(store_);
    {
      const FramesLocked locked(store_);
      const FrameId frame = memory.identify(page);
      if (frame == kZeroFrame || shares_.find(frame)) continue;
      const std::optional<ShareId> share = kin_->share_at(guest, page);
      if (!share) continue;
      base.add(shares_.frame(*share).value_or(kZeroFrame));
    }
    ++samples;
    if (bytes_spared_by(store_.arena().read(base[0]), memory, page) > 0) return true;
  }
  return false;
}

Status Differ::accept(const Group& group, const wire::Accept& accept) {
  if (!accept.keeps_all_shares()) kin_.reset();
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

void Differ::find_ancestors(const wire::Pages& list, int every, Ancestors& ancestors) const {
  const Source* const source = source_of(list.guest());
  const bool has_kin = kin_ && shares_landed_ && kin_->has(GuestIndex{list.guest()});
  if (source == nullptr && !has_kin) return;
  const FramesLocked locked(store_);
  const TemplateIndex::Entry* const entry =
      source != nullptr ? store_.templates().find(source->identity) : nullptr;
  for (int i = 0; i < list.pages_size(); i += every) {
    const uint32_t page = list.pages(i);
    const std::optional<ShareId> share =
        has_kin ? kin_->share_at(GuestIndex{list.guest()}, PageNumber{page}) : std::nullopt;
    ancestors.frames.add(share ? shares_.frame(*share).value_or(kZeroFrame) : kZeroFrame);
    ancestors.bases.push_back({Base::Kind::kShare, share ? raw(*share) : 0});
    ancestors.frames.add(source != nullptr ? base_of(*source, entry, page) : kZeroFrame);
    ancestors.bases.push_back({Base::Kind::kTemplate});
  }
}

// A sample takes frames_lock. So where pages keep being wholly new, only one list in many has one.
bool Differ::is_worth_trying(const wire::Pages& list, std::span<const std::byte> pages) {
  constexpr uint32_t kMissesToBelieve = 64;
  constexpr uint32_t kListsForASample = 16;
  if (sent_pages_.watches(GuestIndex{list.guest()})) return true;
  if (misses_ >= kMissesToBelieve && misses_++ % kListsForASample != 0) return false;
  Ancestors samples(store_);
  find_ancestors(list, kSampleEvery, samples);
  for (size_t i = 0; i < samples.frames.size(); ++i) {
    if (samples.frames[i] != kZeroFrame &&
        resembles(page_in(pages, i / kAncestorsOfAPage * kSampleEvery),
                  store_.arena().read(samples.frames[i]))) {
      misses_ = 0;
      return true;
    }
  }
  if (!samples.bases.empty() && misses_ < kMissesToBelieve) ++misses_;
  return false;
}

std::byte* Differ::shrink(const wire::Pages& list, uint32_t stamp, std::span<const std::byte> pages,
                          std::span<const Lines> changed, std::byte* out,
                          wire::Frames::Differences& differences) {
  const GuestIndex guest{list.guest()};
  const bool watched = sent_pages_.watches(guest);
  if (const Source* const source = source_of(list.guest()))
    differences.set_template_index(source->index);
  Ancestors ancestors(store_);
  find_ancestors(list, 1, ancestors);
  for (size_t i = 0; const uint32_t number : list.pages()) {
    const PageView page = page_in(pages, i);
    Base base;
    size_t size =
        changed.empty() ? kPageBytes : encode_lines(page, changed[i], out).value_or(kPageBytes);
    if (size < kPageBytes) {
      base = {Base::Kind::kStale};
      // If it comes as old news its base may be gone, and then it could not fill a slot.
      if (watched) differences.add_slots(0);
    } else if (watched) {
      const SentPages::Outcome sent =
          sent_pages_.shrink(guest, PageNumber{number}, stamp, page, out);
      differences.add_slots(sent.kept_in ? *sent.kept_in + 1 : 0);
      if (sent.base)
        std::tie(base, size) = std::pair(Base{Base::Kind::kSlot, *sent.base}, sent.size);
    }
    const size_t end = std::min(++i * kAncestorsOfAPage, ancestors.bases.size());
    for (size_t next = (i - 1) * kAncestorsOfAPage; next < end && size == kPageBytes; ++next) {
      const PageView from = store_.arena().read(ancestors.frames[next]);
      if (ancestors.frames[next] == kZeroFrame || !resembles(page, from)) continue;
      size = encode_words(page, from, out).value_or(kPageBytes);
      if (size < kPageBytes) base = ancestors.bases[next];
    }
    if (size == kPageBytes && out != page.data()) std::memmove(out, page.data(), kPageBytes);
    differences.add_bases(base.code());
    out += size;
  }
  return out;
}

void Differ::shrink(wire::Frames& frames, Payload& payload) {
  std::span<std::byte> rest = payload.bytes().subspan(frames.shares_size() * kPageBytes);
  std::byte* end = rest.data();
  const auto keep = [&](size_t bytes) {
    if (end != rest.data()) std::memmove(end, rest.data(), bytes);
    end += bytes;
  };
  for (uint32_t index = 0; const wire::Pages& list : frames.private_pages()) {
    // A sample would miss the few split pages among a guest's own. One that has its lines summed is
    // on a link slow enough to try them all.
    const std::vector<Lines> changed = line_sums_.compare(list, frames.stamp(), rest);
    if (!changed.empty() || is_worth_trying(list, rest)) {
      wire::Frames::Differences& differences = *frames.add_differences();
      differences.set_list(index);
      end = shrink(list, frames.stamp(), rest, changed, end, differences);
      if (says_nothing(differences)) frames.mutable_differences()->RemoveLast();
    } else {
      keep(list.pages_size() * kPageBytes);
    }
    rest = rest.subspan(list.pages_size() * kPageBytes);
    ++index;
  }
  keep(rest.size());
  const size_t size = end - payload.bytes().data();
  bytes_spared_ += payload.size() - size;
  payload.resize(size);
}

}  // namespace caravan
