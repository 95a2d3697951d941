#include "migration/transfer/receiver.h"

#include <algorithm>
#include <array>

#include "base/prefault.h"
#include "base/units.h"
#include "migration/transfer/map_codec.h"

namespace caravan {
namespace {

// Frames that the index cannot name would never be shared with their template's others again.
Status check_room_for_templates(const wire::Offer& offer, FrameStore& store) {
  const FramesLocked locked(store);
  const auto is_new = [&](const wire::Offer::Template& offered) {
    return store.templates().find(identity_of(offered)) == nullptr;
  };
  if (std::ranges::count_if(offer.templates(), is_new) <= store.templates().room()) return ok();
  return error(Code::kResourceExhausted,
               "the destination would have frames of more than {} templates, which is the most",
               TemplateIndex::kMaxTemplates);
}

}  // namespace

uint64_t Receiver::table_entries(const wire::Offer& offer) {
  constexpr uint32_t kDiskPagesPerEntry = 8;  // They have only bits, until they are written.
  uint64_t entries = offer.share_numbers();
  for (const wire::Offer::Guest& guest : offer.guests())
    entries += memory_pages(guest) + guest.disk().pages() / kDiskPagesPerEntry;
  for (const wire::Offer::Template& offered : offer.templates()) entries += offered.pages();
  return entries;
}

Status Receiver::validate(const wire::Offer& offer, Hypervisor& host) {
  if (offer.guests().empty() || offer.guests_size() > Group::kMaxGuests) {
    return protocol_error("a group of {} VMs", offer.guests_size());
  }
  for (const wire::Offer::Guest& guest : offer.guests()) {
    if (guest.disk().pages() > std::min(guest.pages(), GuestDisk::kMaxPages) ||
        guest.disk().written_pages() > guest.disk().pages() || memory_pages(guest) > kMaxGuestPages)
      return protocol_error("a VM of {} pages", guest.pages());
    if (guest.secret().size() > Provenance::kSecretBytes) return protocol_error("a long secret");
  }
  for (const wire::Offer::Template& offered : offer.templates()) {
    RETURN_IF_ERROR(check_name("template", offered.name()));
    if (offered.digest().size() > TemplateIdentity::kDigestBytes || offered.pages() == 0 ||
        offered.pages() > kMaxGuestPages || !fits_bits(offered.mapped(), offered.pages()) ||
        uint64_t{offered.first_share()} + offered.pages() > offer.share_numbers()) {
      return protocol_error("template '{}' is malformed", offered.name());
    }
  }
  if (!(offer.splits_per_s() >= 0 && offer.splits_per_s() < 1e12))
    return protocol_error("bad growth");

  RETURN_IF_ERROR(check_room_for_templates(offer, host.store()));

  // Tables are outside the cap, but they must not dwarf it, however much the guests share and
  // however many groups come.
  const FrameStore& store = host.store();
  const uint64_t entries = table_entries(offer);
  constexpr uint64_t kBytesPerEntry = 8;
  const uint64_t allowed = std::max(store.capacity() * kPageBytes, 256 * kMiB);
  if (entries * kBytesPerEntry > allowed) {
    return error(Code::kResourceExhausted, "the group's page tables alone would take {} of {}",
                 format_bytes(entries * kBytesPerEntry), format_frames(store.capacity()));
  }
  if (const uint64_t others = host.table_entries(); (entries + others) * kBytesPerEntry > allowed) {
    return error(Code::kResourceExhausted,
                 "the group's page tables would take {}, and those of the destination's other VMs "
                 "and migrations have {} of the {} that it allows; see `caravan migration list`",
                 format_bytes(entries * kBytesPerEntry), format_bytes(others * kBytesPerEntry),
                 format_bytes(allowed));
  }
  return ok();
}

Receiver::Receiver(Hypervisor& host, const Group& group, Reservation& reservation,
                   wire::Offer offer)
    : host_(host),
      group_(group),
      reservation_(reservation),
      offer_(std::move(offer)),
      shares_(offer_.share_numbers()),
      arrived_shares_(offer_.share_numbers()),
      to_place_(Bitmap::full(offer_.share_numbers())) {
  pins_.reserve(std::min(offer_.share_numbers(), store_.capacity()));
  for (const wire::Offer::Guest& guest : offer_.guests()) {
    guests_.emplace_back(guest.pages(), store_);
    pages_to_map_ += guest.pages();
  }
  if (mapped_by_kernel()) layout_.emplace(store_, shares_);
}

wire::Accept Receiver::link() {
  wire::Accept accept;
  uint64_t count = 0;
  for (const wire::Offer::Template& offered : offer_.templates()) {
    const std::span<const FrameId> held = bases_.pin_if_held(offered, host_.environment());
    const uint32_t to_place = to_place_.count();
    std::string& linked = *accept.add_linked() = make_bits(offered.pages());
    for (uint32_t first = 0; first < offered.pages(); first += kSliceEntries) {
      host_.environment().yield();
      const FramesLocked locked(store_);
      const TemplateIndex::Entry* const here = store_.templates().find(identity_of(offered));
      for (uint32_t page = first; page < std::min(first + kSliceEntries, offered.pages()); ++page) {
        const FrameId frame = here != nullptr ? here->frames[PageNumber{page}] : kZeroFrame;
        const uint32_t share = offered.first_share() + page;
        const bool mapped = get_bit(offered.mapped(), page);
        if (!mapped || frame != kZeroFrame) to_place_.erase(share);
        if (!mapped || frame == kZeroFrame) continue;
        if (page >= held.size() || held[page] != frame) pins_.add(frame);
        shares_[ShareId{share}] = store_.identity(frame);
        arrived_shares_.insert(share);
        set_bit(linked, page);
        ++count;
      }
    }
    if (to_place - to_place_.count() < offered.pages() || held.empty())
      arriving_.push_back(&offered);
  }
  accept.mutable_capacity()->set_linked_frames(count);
  return accept;
}

bool Receiver::mapped_by_kernel() const {
  return std::ranges::any_of(offer_.guests(), &wire::Offer::Guest::mappings);
}

Status Receiver::check_guests() {
  const uint64_t breaks = layout_ ? count_breaks() : 0;
  for (const wire::Offer::Guest& guest : offer_.guests()) {
    const Arrival arrival{guest.boot(), memory_pages(guest), guest.mappings() + breaks};
    if (const Status fit = host_.backend().check_arrival(host_, arrival); !fit.ok())
      return error(fit.code(), "VM {}: {}", guest.name(), message_of(fit));
  }
  return ok();
}

// Between the shares and their frames, if they were placed now.
uint32_t Receiver::count_breaks() {
  ShareLayout layout = *layout_;
  Breaks breaks;
  for (uint32_t share = 0; share < to_place_.size(); host_.environment().yield()) {
    const FramesLocked locked(store_);
    for (const uint32_t end = std::min(share + kSliceEntries, to_place_.size()); share < end;
         ++share) {
      if (to_place_.contains(share)) {
        breaks.add(share, raw(layout.frame_for(ShareId{share}).value_or(kZeroFrame)));
      } else if (const FrameId linked = shares_[ShareId{share}].frame; linked != kZeroFrame) {
        breaks.add(share, raw(linked));
      }
    }
  }
  return breaks.count();
}

Result<bool> Receiver::place_some() {
  const FramesLocked locked(store_);
  std::optional<uint32_t> share = 0;
  if (!layout_) {  // Any frames will do, and runs are several times quicker to take.
    std::vector<FrameId> run(std::min(to_place_.count(), kSliceEntries));
    if (!reservation_.allocate_absent(run)) return out_of_frames();
    for (const FrameId frame : run) {
      pins_.add(frame);
      store_.release(frame);
      share = to_place_.take(*share);
      shares_[ShareId{*share}] = store_.identity(frame);
    }
    return !to_place_.empty();
  }
  for (uint32_t placed = 0; placed < kSliceEntries && (share = to_place_.take(*share)); ++placed) {
    const std::optional<FrameId> frame =
        pins_.add_new(reservation_, layout_->frame_for(ShareId{*share}));
    if (!frame) return out_of_frames();
    store_.arena().set_absent(*frame, true);
    shares_[ShareId{*share}] = store_.identity(*frame);
  }
  return !to_place_.empty();
}

void Receiver::prefault_tables(GuestIndex guest) {
  Guest& state = state_of(guest);
  host_.environment().unlocked([&, &memory = group_[guest]->memory()] {
    memory.warm_up();
    ExclusiveLock lock(state.mutex);
    const std::span stamps = state.stamps.slots().first(memory.pages());
    lock.unlock();
    prefault(stamps);
  });
}

Status Receiver::install(const wire::Map& map) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(map.guest()));
  GuestMemory& memory = group_[guest]->memory();
  const uint32_t first = map.first_page();
  const auto out_of_place = [&] {
    return protocol_error("a map from page {} is out of place", first);
  };
  if (first >= memory.pages() || first % kSliceEntries != 0) return out_of_place();
  const uint32_t count = std::min(kSliceEntries, memory.pages() - first);

  Guest& state = state_of(guest);
  const ExclusiveLock lock(state.mutex);
  if (state.mapped_slices.contains(first / kSliceEntries)) return out_of_place();
  ASSIGN_OR_RETURN(const std::vector<FrameId> frames, decode(map, count));
  state.mapped_slices.insert(first / kSliceEntries);
  // The shares stay pinned until every slice is mapped, or every guest is finished.
  if (state.finished) return ok();
  RETURN_IF_ERROR(memory.lay_out(PageNumber{first}, frames, reservation_));
  for (uint32_t at = 0; at < count; at += 64) {
    uint64_t bits = 0;
    for (uint32_t i = std::min(count - at, 64U); i-- > 0;)
      bits = bits << 1 | (frames[at + i] == kPrivatePage ? 1 : 0);
    state.laid_out[(first + at) / 64] = bits;
  }
  pages_to_map_ -= count;
  return ok();
}

Result<std::vector<FrameId>> Receiver::decode(const wire::Map& map, uint32_t pages) const {
  const std::optional<std::vector<MapRun>> runs = runs_of(map);
  if (!runs || runs->back().end_page() != map.first_page() + pages)
    return protocol_error("a map does not have {} pages", pages);
  std::vector<FrameId> frames(pages, kPrivatePage);
  for (const MapRun& run : *runs) {
    const std::span part = std::span(frames).subspan(run.first_page - map.first_page(), run.pages);
    if (run.kind == MapRun::Kind::kZero) std::ranges::fill(part, kZeroFrame);
    if (run.kind != MapRun::Kind::kShares) continue;
    for (uint32_t share = run.first_share; FrameId & frame : part) {
      frame = share < placed_.size() ? placed_[share].frame : kZeroFrame;
      if (frame == kZeroFrame) return protocol_error("there is no share {}", share);
      ++share;
    }
  }
  return frames;
}

Status Receiver::check(ShareId share) const {
  if (raw(share) < shares_.size() && shares_[share].frame != kZeroFrame) return ok();
  return protocol_error("there is no share {}", raw(share));
}

bool Receiver::Guest::supersedes(PageNumber page, uint32_t stamp) {
  if (stamp <= stamps[page] || finished) return false;
  stamps[page] = stamp;
  undone.erase(page);
  return true;
}

bool Receiver::Guest::is_first_word(PageNumber page, uint32_t stamp) const {
  uint32_t none = 0;
  return stamp != none && !finished && (laid_out[raw(page) / 64] >> raw(page) % 64 & 1) != 0 &&
         std::atomic_ref(stamps.slots()[raw(page)]).compare_exchange_strong(none, stamp);
}

std::vector<uint32_t> Receiver::Guest::stamps_of(std::span<const PageNumber> pages) const {
  std::vector<uint32_t> found;
  found.reserve(pages.size());
  for (const PageNumber page : pages) found.push_back(stamps[page]);
  return found;
}

Status Receiver::Guest::put_back(std::span<const PageNumber> pages,
                                 std::span<const uint32_t> earlier) {
  for (size_t i = 0; i < pages.size(); ++i) stamps[pages[i]] = earlier[i];
  return error(Code::kUnavailable, "a frame is pinned");
}

bool Receiver::has_own_frame(GuestIndex guest, PageNumber page) const {
  const FramesLocked locked(store_);
  const FrameId frame = group_[guest]->memory().identify(page);
  return frame != kPrivatePage && store_.references(frame) == 1 &&
         !store_.templates().origin(frame) &&
         !(bases_.keeps_shares() && store_.templates().origin_or_claim(frame));
}

// Of pages that have found no frames. Growth is to blame if any of them is still shared.
bool Receiver::only_pinned(GuestIndex guest, std::span<const PageNumber> pages) const {
  const auto own = [&](PageNumber page) { return has_own_frame(guest, page); };
  return std::ranges::any_of(pages, own) && std::ranges::all_of(pages, [&](PageNumber page) {
           return own(page) || group_[guest]->memory().identify(page) == kPrivatePage;
         });
}

Status Receiver::forget(const wire::Stale& stale) {
  for (const wire::Pages& list : stale.pages()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(list));
    Guest& state = state_of(guest);
    const ExclusiveLock lock(state.mutex);
    RETURN_IF_ERROR(state.failure);
    if (state.sealed) return protocol_error("a page went stale after its handover");
    const std::vector<PageNumber> listed = to_pages(list.pages());
    const std::vector<uint32_t> earlier = state.stamps_of(listed);
    std::vector<PageNumber> pages;
    for (const PageNumber page : listed) {
      if (state.supersedes(page, stale.stamp())) pages.push_back(page);
    }
    const Status forgotten = group_[guest]->memory().forget(pages, reservation_);
    if (!forgotten.ok())
      return only_pinned(guest, pages) ? state.put_back(listed, earlier) : forgotten;
  }
  return ok();
}

Status Receiver::claim(const wire::Pages& list, uint32_t stamp, std::span<const std::byte> bytes,
                       std::vector<Landing>& landings) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(list));
  const std::vector<PageNumber> pages = to_pages(list.pages());
  ASSIGN_OR_RETURN(const size_t done, claim_first(guest, pages, stamp, bytes, landings));
  if (done == pages.size()) return ok();
  return claim_again(guest, std::span(pages).subspan(done), stamp, bytes.subspan(done * kPageBytes),
                     landings);
}

// Whatever else is said of these pages waits for the lock, and then finds their frames pinned.
Result<size_t> Receiver::claim_first(GuestIndex guest, std::span<const PageNumber> pages,
                                     uint32_t stamp, std::span<const std::byte> bytes,
                                     std::vector<Landing>& landings) {
  GuestMemory& memory = group_[guest]->memory();
  Guest& state = state_of(guest);
  const SharedLock lock(state.mutex);
  if (uint64_t{state.mapped_slices.count()} * kSliceEntries < memory.pages())
    return protocol_error("pages came before their table");
  size_t count = 0;
  while (count < pages.size() && state.is_first_word(pages[count], stamp)) ++count;
  if (count == 0) return count;
  ASSIGN_OR_RETURN(std::unique_ptr<PageWriter> writer,
                   memory.install_first(pages.first(count), reservation_));
  landings.push_back({std::move(writer), bytes.first(count * kPageBytes)});
  return count;
}

Status Receiver::claim_again(GuestIndex guest, std::span<const PageNumber> pages, uint32_t stamp,
                             std::span<const std::byte> bytes, std::vector<Landing>& landings) {
  GuestMemory& memory = group_[guest]->memory();
  Guest& state = state_of(guest);
  const ExclusiveLock lock(state.mutex);
  const std::vector<uint32_t> earlier = state.stamps_of(pages);
  // A page that is old news ends a run.
  for (size_t first = 0, end = 0; first < pages.size(); first = ++end) {
    while (end < pages.size() && state.supersedes(pages[end], stamp)) ++end;
    const std::span run = std::span(pages).subspan(first, end - first);
    if (run.empty()) continue;
    std::optional<ExclusiveLock> presence;
    if (state.sealed) presence.emplace(presence_);
    if (state.sealed &&
        std::ranges::any_of(run, [&](PageNumber page) { return memory.present(page); }))
      return protocol_error("a page was sent again after its handover");
    Result<std::unique_ptr<PageWriter>> writer = memory.install(run, reservation_);
    if (!writer.ok() && only_pinned(guest, run))
      return state.put_back(run, std::span(earlier).subspan(first));
    if (!writer.ok()) return state.failure = writer.status();
    landings.push_back(
        {*std::move(writer), bytes.subspan(first * kPageBytes, run.size() * kPageBytes)});
  }
  return ok();
}

// Such pages are few, so each is put in place under the locks.
Status Receiver::share_again(const wire::Frames::Undone& undone, uint32_t stamp,
                             std::span<const std::byte> bytes) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(undone.guest()));
  GuestMemory& memory = group_[guest]->memory();
  if (undone.page() >= memory.pages()) return protocol_error("there is no page {}", undone.page());
  if (memory.mapped_by_kernel()) return protocol_error("that VM can take no other shares");
  const std::array page{PageNumber{undone.page()}};
  const ShareId share{undone.share()};
  Guest& state = state_of(guest);
  const ExclusiveLock lock(state.mutex);
  const std::vector<uint32_t> earlier = state.stamps_of(page);
  if (!state.supersedes(page[0], stamp)) return ok();
  const ExclusiveLock presence(presence_);
  if (state.sealed && memory.present(page[0]))
    return protocol_error("a page was sent again after its handover");

  Pins shared(store_);
  {
    const FramesLocked locked(store_);
    if (undone.has_share()) RETURN_IF_ERROR(check(share));
    if (!undone.has_share() || store_.current(shares_[share])) {
      shared.add(undone.has_share() ? shares_[share].frame : kZeroFrame);
      const FrameId absent = memory.identify(page[0]);
      if (state.sealed && absent != kPrivatePage) state.replaced.add(absent);
    }
  }
  if (shared.size() > 0) {
    memory.map(page[0], shared[0]);
  } else {  // This page's frame becomes the share's.
    const Result<std::unique_ptr<PageWriter>> writer = memory.install(page, reservation_);
    if (!writer.ok() && only_pinned(guest, page)) return state.put_back(page, earlier);
    if (!writer.ok()) return state.failure = writer.status();
    (*writer)->fill(bytes);
    ASSIGN_OR_RETURN(const FrameId frame, memory.share(page[0]));
    {
      const FramesLocked locked(store_);
      shares_[share] = store_.identity(frame);
      arrived_shares_.insert(raw(share));
    }
    (*writer)->publish();
  }
  state.undone.insert(page[0]);
  return ok();
}

FrameId Receiver::claim(ShareId share) {
  if (!arrived_shares_.insert(raw(share))) {
    ++shares_resent_;
    return kZeroFrame;
  }
  // All of its pages may have split since it was sent.
  return store_.current(shares_[share]) ? shares_[share].frame : kZeroFrame;
}

Status Receiver::land(const wire::Frames& frames, const Payload& payload, HugePages* huge_pages) {
  if (frames.differences().empty()) return land_whole(frames, payload, huge_pages);
  Payload whole;
  RETURN_IF_ERROR(bases_.restore(frames, payload, whole));
  return land_whole(frames, whole, huge_pages);
}

Status Receiver::land_whole(const wire::Frames& frames, const Payload& payload,
                            HugePages* huge_pages) {
  size_t count = frames.shares_size() + frames.undone_size();
  for (const wire::Pages& list : frames.private_pages()) count += list.pages_size();
  if (payload.size() != count * kPageBytes) return protocol_error("frames without their bytes");

  if (!mapped() && std::cmp_greater(count, frames.shares_size()) &&
      (layout_ || !frames.undone().empty()))
    return protocol_error("pages came before their table");
  for (size_t next = count - frames.undone_size(); const auto& undone : frames.undone())
    RETURN_IF_ERROR(share_again(undone, frames.stamp(), payload.pages(next++, 1)));

  // What has been claimed is filled in any case, so that nobody waits for its pins in turn.
  Status claimed;
  std::vector<Landing> landings;
  for (size_t first = frames.shares_size(); const wire::Pages& list : frames.private_pages()) {
    claimed = claim(list, frames.stamp(), payload.pages(first, list.pages_size()), landings);
    if (absl::IsUnavailable(claimed)) break;
    RETURN_IF_ERROR(claimed);
    first += list.pages_size();
  }
  Pins shares(store_);
  if (claimed.ok() && !frames.shares().empty()) {
    const FramesLocked locked(store_);
    for (const uint32_t share : frames.shares()) {
      RETURN_IF_ERROR(check(ShareId{share}));
      shares.add(claim(ShareId{share}));
    }
  }

  const auto are_huge = [&](std::span<const FrameId> frames) {
    return huge_pages != nullptr && huge_pages->before_filling(frames);
  };
  const bool huge_shares = are_huge(shares.frames());
  for (Landing& landing : landings) landing.huge = are_huge(landing.writer->arena_frames());
  host_.environment().preemptible([&] {
    const Arena& arena = store_.arena();
    huge_shares ? arena.stream_in(shares.frames(), payload.bytes())
                : arena.copy_in(shares.frames(), payload.bytes());
    for (const Landing& landing : landings) {
      landing.huge ? arena.stream_in(landing.writer->arena_frames(), landing.bytes)
                   : landing.writer->fill(landing.bytes);
    }
  });

  const SharedLock presence(presence_);
  for (const FrameId frame : shares.frames()) {
    if (frame != kZeroFrame) store_.arena().set_absent(frame, false);
  }
  for (const Landing& landing : landings) landing.writer->publish();
  return claimed;
}

void Receiver::seal(GuestIndex guest) {
  Guest& state = state_of(guest);
  const ExclusiveLock lock(state.mutex);
  while (state.unprotected_below > 0) protect_slice(guest);
  state.sealed = true;
}

void Receiver::unseal(GuestIndex guest) {
  Guest& state = state_of(guest);
  const ExclusiveLock lock(state.mutex);
  state.sealed = false;
  state.replaced.drop(state.replaced.size());
  state.unprotected_below = group_[guest]->memory().pages();
  to_protect_.insert(guest);
}

bool Receiver::protect_some() {
  if (to_protect_.empty()) return false;
  protect_slice(*to_protect_.begin());
  return true;
}

void Receiver::protect_slice(GuestIndex guest) {
  uint32_t& below = state_of(guest).unprotected_below;
  const uint32_t count = std::min(below, kSliceEntries);
  below -= count;
  if (below == 0) to_protect_.erase(guest);
  group_[guest]->memory().protect(PageNumber{below}, count);
}

void Receiver::finish(GuestIndex guest) {
  Guest& state = state_of(guest);
  const ExclusiveLock lock(state.mutex);
  state.finished = true;
  state.replaced.drop(state.replaced.size());
  state.unprotected_below = 0;
  to_protect_.erase(guest);
}

void Receiver::unprotect(GuestIndex guest, uint32_t first_page, uint32_t end_page) {
  Guest& state = state_of(guest);
  const ExclusiveLock lock(state.mutex);
  if (state.finished) return;
  std::vector<PageNumber> pages;
  for (uint32_t page = first_page; page < end_page; ++page) {
    if (state.stamps[PageNumber{page}] != 0 && !state.undone.contains(PageNumber{page}))
      pages.push_back(PageNumber{page});
  }
  group_[guest]->memory().unprotect(pages);
}

void Receiver::claim_templates() {
  each_template_frame([this](TemplateIndex::Origin origin, FrameId frame)
                          REQUIRES(frames_lock) { store_.templates().claim(origin, frame); });
}

void Receiver::keep_bases(wire::Accept& accept) {
  const auto frames = [this](ShareId share)
                          REQUIRES(frames_lock) -> FrameIdentity& { return shares_[share]; };
  bases_.keep(offer_, host_.environment(), frames, accept);
}

void Receiver::index_templates() {
  each_template_frame([this](TemplateIndex::Origin origin, FrameId frame) REQUIRES(frames_lock) {
    if (!store_.arena().absent(frame)) store_.templates().insert(origin, frame);
  });
}

void Receiver::each_template_frame(absl::FunctionRef<void(TemplateIndex::Origin, FrameId)> visit) {
  for (const wire::Offer::Template* const arriving : arriving_) {
    const wire::Offer::Template& offered = *arriving;
    for (uint32_t first = 0; first < offered.pages(); first += kSliceEntries) {
      host_.environment().yield();
      const FramesLocked locked(store_);
      const std::optional<TemplateSlot> slot = store_.templates().open(identity_of(offered));
      if (!slot) break;
      for (uint32_t page = first; page < std::min(first + kSliceEntries, offered.pages()); ++page) {
        const FrameIdentity share = shares_[ShareId{offered.first_share() + page}];
        if (share.frame != kZeroFrame && store_.current(share))
          visit({*slot, PageNumber{page}}, share.frame);
      }
    }
  }
}

}  // namespace caravan
