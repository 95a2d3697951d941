#include "hypervisor/process/address_space.h"

#include <array>

#include "base/check.h"

namespace caravan {

void AddressSpace::map(PageNumber page, Mapping mapping) {
  store_.retain(mapping.frame);
  install(page, mapping);
}

void AddressSpace::map(PageNumber first, std::span<const FrameId> frames) {
  CHECK(held_ == pages());
  for (uint32_t number = raw(first); const FrameId frame : frames) {
    const PageNumber page{number++};
    if (frame == kPrivatePage) continue;
    store_.retain(frame);
    if (at(page).frame != kZeroFrame || raw(page) < counted_) {
      install(page, {frame});
    } else if (frame != kZeroFrame) {  // As in a new table, there is nothing to release or recount.
      table_.set(page, {frame});
    }
  }
}

// Which pages are private follows no pattern, so these loops have no branch on that.
bool AddressSpace::lay_out(PageNumber first, std::span<const FrameId> frames,
                           Reservation& reservation) {
  CHECK(frames.size() <= kMostLaidOut);
  std::array<FrameId, kMostLaidOut> shared{};
  std::array<FrameId, kMostLaidOut> fresh{};
  size_t shared_count = 0;
  size_t private_count = 0;
  uint32_t mapped = 0;
  for (uint32_t page = raw(first); const FrameId frame : frames) {
    shared[shared_count] = frame;
    shared_count += raw(frame) - 1 < raw(kPrivatePage) - 1 ? 1 : 0;
    private_count += frame == kPrivatePage ? 1 : 0;
    mapped |= raw(at(PageNumber{page++}).frame);
  }
  if (mapped != 0) return false;
  for (const FrameId frame : std::span(shared).first(shared_count)) store_.prefetch(frame);

  const FramesLocked locked(store_);
  CHECK(held_ == pages());
  if (raw(first) < counted_ || !reservation.allocate_absent(std::span(fresh).first(private_count)))
    return false;
  for (const FrameId frame : std::span(shared).first(shared_count)) store_.retain(frame);
  const PageTable table = table_;
  for (uint32_t page = raw(first), next = 0; const FrameId frame : frames) {
    const uint32_t is_private = frame == kPrivatePage ? ~0U : 0;
    table.set(PageNumber{page++},
              {FrameId{(raw(fresh[next]) & is_private) | (raw(frame) & ~is_private)}});
    next -= is_private;
  }
  return true;
}

void AddressSpace::install(PageNumber page, Mapping mapping) {
  CHECK(held_ == pages());
  const FrameId old = at(page).frame;
  table_.set(page, mapping);
  if (raw(page) < counted_) [[unlikely]] {
    --(*references_)[old];
    ++(*references_)[mapping.frame];
  }
  store_.release(old);
  CHECK(!mapping.writable || store_.references(mapping.frame) == 1);
}

FrameId AddressSpace::write_protect(PageNumber page) {
  const FrameId frame = at(page).frame;
  table_.set(page, {frame});
  return frame;
}

void AddressSpace::unprotect(PageNumber page) {
  const FrameId frame = at(page).frame;
  if (store_.take_over(frame)) table_.set(page, {frame, true});
}

AddressSpace::Grant AddressSpace::allow_write(PageNumber page, Access access,
                                              Reservation& reservation) {
  const Mapping old = at(page);
  CHECK(!store_.arena().absent(old.frame));
  if (old.writable || store_.take_over(old.frame)) {
    table_.set(page, {old.frame, true});
    return Grant::kInPlace;
  }

  const bool copy = access != Access::kReplace;
  const std::optional<FrameId> fresh =
      reservation.allocate(copy ? Fill::kAnything : Fill::kZeros, &extent_);
  if (!fresh) return Grant::kNoFrame;
  if (copy) copy_page(store_.arena().read(old.frame), store_.arena().write(*fresh).data());
  install(page, {*fresh, true});
  return Grant::kSplit;
}

AddressSpace::Grant AddressSpace::make_own(PageNumber page, Reservation& reservation) {
  unprotect(page);
  if (at(page).writable) return Grant::kInPlace;
  const std::optional<FrameId> fresh = reservation.allocate(Fill::kAnything, &extent_);
  if (fresh) install(page, {*fresh, true});
  return fresh ? Grant::kSplit : Grant::kNoFrame;
}

std::optional<FrameId> AddressSpace::vacate(PageNumber page, Reservation& reservation) {
  std::optional<FrameId> frame = write_protect(page);
  const bool in_place = store_.take_over(*frame);
  // An arriving guest's pages get their first frames in bulk, and huge pages need those packed.
  FreeList::Extent* const extent = frame == kZeroFrame ? nullptr : &extent_;
  if (!in_place) frame = reservation.allocate(Fill::kAnything, extent);
  if (!frame) return std::nullopt;
  store_.arena().set_absent(*frame, true);
  if (!in_place) install(page, {*frame});
  return frame;
}

bool AddressSpace::release_some(uint32_t most) {
  const FramesLocked locked(store_);
  for (; most > 0 && held_ > 0; --most) {
    const FrameId frame = at(PageNumber{--held_}).frame;
    if (frame == kZeroFrame) continue;
    table_.set(PageNumber{held_}, {});
    if (held_ < counted_) [[unlikely]]
      --(*references_)[frame];
    store_.release(frame);
  }
  return held_ > 0;
}

uint32_t AddressSpace::count_some(References& references, uint32_t most) {
  references_ = &references;
  uint32_t wrongly_writable = 0;
  for (; most > 0 && !counted(); --most) {
    const Mapping mapping = at(PageNumber{counted_++});
    ++references[mapping.frame];
    if (mapping.writable && store_.references(mapping.frame) != 1) ++wrongly_writable;
  }
  return wrongly_writable;
}

}  // namespace caravan
