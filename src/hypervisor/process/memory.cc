#include "hypervisor/process/memory.h"

#include <algorithm>

#include "base/prefault.h"

namespace caravan {
namespace {

class Reader final : public PageReader {
 public:
  explicit Reader(FrameStore& store) : arena_(store.arena()), pins_(store) {}

  Pins& pins() { return pins_; }

  void visit(absl::FunctionRef<void(size_t, PageView)> see) const override {
    arena_.visit(pins_.frames(), see);
  }

 private:
  const Arena& arena_;
  Pins pins_;
};

// A page that is forgotten or installed again meanwhile cannot keep a frame that is pinned. So it
// moves to another, and these frames can be filled and published whatever has happened.
class Writer final : public PageWriter {
 public:
  explicit Writer(FrameStore& store) : arena_(store.arena()), pins_(store) {}

  Pins& pins() { return pins_; }

  void fill(std::span<const std::byte> bytes) override { arena_.copy_in(pins_.frames(), bytes); }
  void publish() override {
    for (const FrameId frame : pins_.frames()) arena_.set_absent(frame, false);
  }
  std::span<const FrameId> arena_frames() const override { return pins_.frames(); }

 private:
  const Arena& arena_;
  Pins pins_;
};

}  // namespace

void ArenaMemory::identify(PageNumber first, std::span<FrameId> frames) const {
  for (uint32_t page = raw(first); FrameId & frame : frames) {
    const Mapping mapping = space_.at(PageNumber{page++});
    frame = mapping.writable ? kPrivatePage : mapping.frame;
  }
}

uint32_t ArenaMemory::count_present(PageNumber first, uint32_t most) const {
  const auto frame = [&](uint32_t i) { return space_.at(PageNumber{raw(first) + i}).frame; };
  for (uint32_t i = 0; i < most; ++i) store_.prefetch(frame(i));
  uint32_t count = 0;
  while (count < most && !store_.arena().absent(frame(count))) ++count;
  return count;
}

void ArenaMemory::harvest(absl::FunctionRef<void(PageNumber)> visit) {
  region_.dirty_log().harvest(visit);
}

void ArenaMemory::pin(std::span<const PageNumber> pages, Pins& pins) const {
  pins.reserve(pages.size());
  for (const PageNumber page : pages) store_.prefetch(space_.at(page).frame);
  for (const PageNumber page : pages) pins.add_mapped([&] { return space_.at(page).frame; });
}

std::unique_ptr<PageReader> ArenaMemory::read(std::span<const PageNumber> pages) const {
  auto reader = std::make_unique<Reader>(store_);
  pin(pages, reader->pins());
  return reader;
}

void ArenaMemory::warm_up() const { prefault(region_.page_table().entries()); }

void ArenaMemory::map(PageNumber first, std::span<const FrameId> frames) {
  for (uint32_t number = raw(first); !frames.empty();) {
    const auto some = frames.first(std::min<size_t>(frames.size(), kEntriesPerHold));
    frames = frames.subspan(some.size());
    for (const FrameId frame : some) store_.prefetch(frame == kPrivatePage ? kZeroFrame : frame);
    const FramesLocked locked(store_);
    space_.map(PageNumber{number}, some);
    number += some.size();
  }
}

Status ArenaMemory::forget(std::span<const PageNumber> pages, Reservation& reservation) {
  const auto forget_one = [&](PageNumber page) REQUIRES(frames_lock) {
    return vacate(page, reservation).has_value();
  };
  return for_each(pages, forget_one) ? ok() : out_of_frames();
}

Status ArenaMemory::lay_out(PageNumber first, std::span<const FrameId> frames,
                            Reservation& reservation) {
  for (uint32_t done = 0; done < frames.size(); done += AddressSpace::kMostLaidOut) {
    const PageNumber page{raw(first) + done};
    const auto some =
        frames.subspan(done, std::min<size_t>(frames.size() - done, AddressSpace::kMostLaidOut));
    if (mapped_by_kernel() || !space_.lay_out(page, some, reservation))
      RETURN_IF_ERROR(GuestMemory::lay_out(page, some, reservation));
  }
  return ok();
}

Result<std::unique_ptr<PageWriter>> ArenaMemory::install(std::span<const PageNumber> pages,
                                                         Reservation& reservation) {
  auto writer = std::make_unique<Writer>(store_);
  writer->pins().reserve(pages.size());
  const auto claim = [&](PageNumber page) REQUIRES(frames_lock) {
    const std::optional<FrameId> frame = vacate(page, reservation);
    if (frame) writer->pins().add(*frame);
    return frame.has_value();
  };
  if (!for_each(pages, claim)) return out_of_frames();
  return writer;
}

Result<std::unique_ptr<PageWriter>> ArenaMemory::install_first(std::span<const PageNumber> pages,
                                                               Reservation& reservation) {
  if (mapped_by_kernel()) return install(pages, reservation);
  auto writer = std::make_unique<Writer>(store_);
  pin(pages, writer->pins());
  return writer;
}

Result<FrameId> ArenaMemory::share(PageNumber page) {
  const FramesLocked locked(store_);
  return space_.write_protect(page);
}

bool ArenaMemory::serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) {
  bool all_served = true;
  bool any_served = false;
  for (FaultLine* line : {&control_.client_faults, &control_.workload_faults}) {
    const uint32_t count = std::min(line->count.load(), FaultLine::kMaxPages);
    if (count == 0) continue;
    const bool ahead = line->access == Access::kWriteAhead;
    const std::span wanted =
        std::span(line->pages).first(ahead && control_.gate.closing() ? 1 : count);
    const auto end = std::ranges::find_if_not(wanted, [&](PageNumber page) {
      return raw(page) >= pages() || resolve(page, ahead ? Access::kWrite : line->access);
    });
    const bool served = ahead ? end != wanted.begin() : end == wanted.end();
    if (ahead && end - wanted.begin() > 1) control_.gate.expect_writes();
    if (served) line->count = 0;
    all_served &= served;
    any_served |= served;
  }
  if (any_served) execution_.ring();
  return all_served;
}

void ArenaMemory::drop_faults() {
  control_.workload_faults.count = 0;
  control_.client_faults.count = 0;
  execution_.ring();  // It sleeps until its faults are answered.
}

GuestMemory::Grant ArenaMemory::allow_write(PageNumber page, Access access,
                                            Reservation& reservation) {
  const FramesLocked locked(store_);
  const Grant grant = space_.allow_write(page, access, reservation);
  // The page leaves its share now, even if the guest is stopped before it writes. A migration
  // learns of that from the dirty log, as it does of any other change.
  if (grant != Grant::kNoFrame && region_.dirty_log().mark(page)) ++control_.pages_dirtied;
  return grant;
}

void ArenaMemory::unprotect(std::span<const PageNumber> pages) {
  for_each(pages, [&](PageNumber page) REQUIRES(frames_lock) {
    space_.unprotect(page);
    return true;
  });
}

void ArenaMemory::protect(PageNumber first, uint32_t count) {
  const FramesLocked locked(store_);
  for (uint32_t i = 0; i < count; ++i) space_.write_protect(PageNumber{raw(first) + i});
}

}  // namespace caravan
