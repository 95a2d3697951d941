#include "hypervisor/qemu/memory.h"

#include <mutex>
#include <vector>

#include "base/random.h"
#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/qemu/abi/process_memory.h"

namespace caravan::qemu {

// Shows what is in the guest's QEMU. It may outlast the guest. Thread-safe.
class Memory::Window {
 public:
  explicit Window(std::shared_ptr<const GuestRegion> region) : region_(std::move(region)) {}

  Place place(PageNumber page) const { return annex_[page].place; }
  // The keeper may replace its QEMU meanwhile, but only once.
  bool read(PageNumber first, std::span<std::byte> to) {
    return current()->read(first, to) || current()->read(first, to);
  }

 private:
  std::shared_ptr<const ProcessMemory> current() {
    const std::lock_guard lock(mutex_);
    if (const int pid = annex_->qemu_pid; !qemu_ || qemu_->pid() != pid)
      qemu_ = std::make_shared<ProcessMemory>(pid, annex_->ram_address);
    return qemu_;
  }

  const std::shared_ptr<const GuestRegion> region_;
  const Annex annex_{*region_};
  std::mutex mutex_;
  std::shared_ptr<const ProcessMemory> qemu_;
};

class Memory::Reader final : public PageReader {
 public:
  Reader(FrameStore& store, std::shared_ptr<Window> window)
      : arena_(store.arena()), window_(std::move(window)), frames_(store) {}

  void add(PageNumber page, FrameId frame) REQUIRES(frames_lock) {
    const Place place = window_->place(page);
    pages_.push_back({page, place});
    frames_.add(in_qemu(place) ? kZeroFrame : frame);
  }

  void visit(absl::FunctionRef<void(size_t, PageView)> see) const override {
    constexpr size_t kLongestRun = 16;
    std::array<std::byte, kLongestRun * kPageBytes> buffer;
    for (size_t first = 0, count = 1; first < pages_.size(); first += std::exchange(count, 1)) {
      if (pages_[first].place == Place::kShared) {
        see(first, arena_.read(frames_[first]));
        continue;
      }
      while (count < kLongestRun && continues_run(first + count)) ++count;
      const std::span bytes = std::span(buffer).first(count * kPageBytes);
      if (!read_frame(first, bytes)) read_qemu(pages_[first].number, bytes);
      for (size_t i = 0; i < count; ++i)
        see(first + i, bytes.subspan(i * kPageBytes).first<kPageBytes>());
    }
  }
  bool failed() const override { return failed_; }

 private:
  struct Page {
    PageNumber number;
    Place place;  // When the batch was made.
  };

  bool continues_run(size_t i) const {
    return i < pages_.size() && in_qemu(pages_[i - 1].place) && in_qemu(pages_[i].place) &&
           raw(pages_[i].number) == raw(pages_[i - 1].number) + 1;
  }

  // The page may move into QEMU at any moment. A mapping would fill the hollow that it leaves.
  bool read_frame(size_t i, std::span<std::byte> to) const {
    const auto at = static_cast<off_t>(raw(frames_[i]) * kPageBytes);
    return pages_[i].place == Place::kInFrame &&
           ::pread(arena_.frames_file().fd(), to.data(), to.size(), at) == std::ssize(to) &&
           !in_qemu(window_->place(pages_[i].number));
  }

  // Pages that have died with QEMU are never the same twice, so no audit can pass them.
  void read_qemu(PageNumber first, std::span<std::byte> to) const {
    if (window_->read(first, to)) return;
    for (uint32_t i = 0; i < to.size() / kPageBytes; ++i) {
      const MutablePageView page = to.subspan(i * kPageBytes).first<kPageBytes>();
      if (window_->read(PageNumber{raw(first) + i}, page)) continue;
      fill_with_noise(page, fresh_seed());
      failed_ = true;
    }
  }

  const Arena& arena_;
  const std::shared_ptr<Window> window_;
  std::vector<Page> pages_;
  Pins frames_;
  mutable bool failed_ = false;
};

Memory::Memory(FrameStore& store, std::shared_ptr<const GuestRegion> region,
               const ProcessExecution& execution, uint32_t pages)
    : ArenaMemory(store, *region, execution, pages),
      window_(std::make_shared<Window>(std::move(region))) {
  const FramesLocked locked(store_);
  store_.free_list().unmap_before_reuse();
}

Status Memory::take_overhead(Reservation& reservation) {
  std::vector<PageNumber> extra;
  for (uint32_t page = pages(); page < space_.pages(); ++page) extra.push_back(PageNumber{page});
  RETURN_IF_ERROR(forget(extra, reservation));
  for (size_t first = 0, end = 1; first < extra.size(); first = end++) {
    const FrameId frame = space_.at(extra[first]).frame;
    while (end < extra.size() && raw(space_.at(extra[end]).frame) == raw(frame) + end - first)
      ++end;
    store_.arena().hollow_out(frame, end - first);
  }
  return ok();
}

void Memory::note_replaced(PageNumber page) {
  if (annex_[page].place == Place::kInFrame) return;
  annex_.replaced().mark(page);
  annex_[page].place = Place::kInFrame;
}

void Memory::note_taken_over(PageNumber page) {
  if (annex_[page].place != Place::kInFrame) store_.arena().hollow_out(space_.at(page).frame);
}

uint32_t Memory::ram_pages() const { return Boot::parse(region_.boot())->machine.ram_pages; }

void Memory::identify(PageNumber first, std::span<FrameId> frames) const {
  for (uint32_t number = raw(first); FrameId & frame : frames) {
    const PageNumber page{number++};
    frame = annex_[page].place == Place::kShared ? space_.at(page).frame : kPrivatePage;
  }
}

// A page joins the log when it is protected again, and its next write then costs a fault.
void Memory::harvest(absl::FunctionRef<void(PageNumber)> visit) {
  constexpr Duration kSweepInterval = 50ms;
  ArenaMemory::harvest(visit);
  if (!execution_.has_passed(swept_at_ + kSweepInterval)) return;
  swept_at_ = Clock::now();
  annex_->sweep_wanted = true;
  execution_.ring();
}

std::unique_ptr<PageReader> Memory::read(std::span<const PageNumber> pages) const {
  auto reader = std::make_unique<Reader>(store_, window_);
  for_each(pages, [&](PageNumber page) REQUIRES(frames_lock) {
    reader->add(page, space_.at(page).frame);
    return true;
  });
  return reader;
}

void Memory::map(PageNumber first, std::span<const FrameId> frames) {
  if (annex_->mapped) annex_->remapped = true;
  ArenaMemory::map(first, frames);
  for (uint32_t i = 0; i < frames.size(); ++i) {
    if (frames[i] != kPrivatePage) annex_[PageNumber{raw(first) + i}].place = Place::kShared;
  }
  if ((pages_mapped_ += frames.size()) == pages()) annex_->mapped = true;
}

Result<FrameId> Memory::share(PageNumber page) {
  const Place place = annex_[page].place;
  if (in_qemu(place)) {
    const Arena& arena = store_.arena();
    std::array<std::byte, kPageBytes> bytes;
    if (!window_->read(page, bytes)) return error(Code::kInternal, "the VM's QEMU has died");
    // Until QEMU has written the page, the frame may be the only copy.
    if (place != Place::kSplitting ||
        !std::ranges::equal(bytes, arena.read(space_.at(page).frame))) {
      Reservation unreserved(store_);
      if (own_frame(page, unreserved) == Grant::kNoFrame) return out_of_frames();
      copy_page(bytes, arena.write(space_.at(page).frame).data());
    }
  }
  if (place != Place::kShared) annex_->remapped = true;
  annex_[page].place = Place::kShared;
  return ArenaMemory::share(page);
}

GuestMemory::Grant Memory::own_frame(PageNumber page, Reservation& reservation) {
  const Grant grant = [&] {
    const FramesLocked locked(store_);
    return space_.allow_write(page, Access::kReplace, reservation);
  }();
  if (grant != Grant::kNoFrame) store_.arena().hollow_out(space_.at(page).frame);
  return grant;
}

// QEMU splits a page by itself, out of its overhead, and that is paid for here afterwards.
GuestMemory::Grant Memory::allow_write(PageNumber page, Access, Reservation& reservation) {
  annex_[page].write_allowed = true;
  if (annex_[page].place != Place::kSplit) return Grant::kInPlace;
  const Grant grant = own_frame(page, reservation);
  if (grant != Grant::kNoFrame) annex_[page].place = Place::kInQemu;
  return grant;
}

void Memory::settle(Reservation& reservation) {
  for (uint32_t number = 0; number < pages(); ++number) {
    if (const PageNumber page{number}; annex_[page].place == Place::kSplit)
      allow_write(page, Access::kWrite, reservation);
  }
}

void Memory::unprotect(std::span<const PageNumber> pages) {
  for (const PageNumber page : pages) annex_[page].write_allowed = true;
}

void Memory::protect(PageNumber first, uint32_t count) {
  for (uint32_t i = 0; i < count; ++i) annex_[PageNumber{raw(first) + i}].write_allowed = false;
}

}  // namespace caravan::qemu
