#include "hypervisor/qemu/memory.h"

#include <mutex>
#include <vector>

#include "base/random.h"
#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/qemu/abi/mappings.h"
#include "hypervisor/qemu/abi/process_memory.h"

namespace caravan::qemu {

// Shows what is in the guest's QEMU. It may outlast the guest. Thread-safe.
class Memory::Window {
 public:
  explicit Window(std::shared_ptr<const GuestRegion> region) : region_(std::move(region)) {}

  Place place(PageNumber page) const { return annex_[page]; }
  int pid() const { return annex_->qemu_pid; }
  // The keeper may replace its QEMU meanwhile, but only once.
  bool read(PageNumber first, std::span<std::byte> to) {
    return current()->read(first, to) || current()->read(first, to);
  }

 private:
  std::shared_ptr<const ProcessMemory> current() {
    const std::lock_guard lock(mutex_);
    const int anchor = annex_->anchor;
    if (const int pid = anchor != 0 ? anchor : annex_->qemu_pid.load();
        !qemu_ || qemu_->pid() != pid)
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
  Reader(FrameStore& store, std::shared_ptr<Window> window, Version version)
      : arena_(store.arena()), window_(std::move(window)), version_(version), frames_(store) {}

  void add(PageNumber page, FrameId frame) REQUIRES(frames_lock) {
    Place place = window_->place(page);
    // The frame is hollowed out only once the audit has had the page.
    if (version_ == Version::kHandedOver && in_qemu(place)) place = Place::kInFrame;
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
    // A QEMU that follows an abandoned loan has none of its pages.
    failed_ |= version_ == Version::kCheckpoint && window_->pid() != pid_;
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
           (version_ == Version::kHandedOver || !in_qemu(window_->place(pages_[i].number)));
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
  const Version version_;
  const int pid_ = window_->pid();
  std::vector<Page> pages_;
  Pins frames_;
  mutable bool failed_ = false;
};

Memory::Memory(FrameStore& store, Environment& environment,
               std::shared_ptr<const GuestRegion> region, const ProcessExecution& execution)
    : ArenaMemory(store, *region, execution, region->pages() - kOverheadPages),
      environment_(environment),
      window_(std::make_shared<Window>(std::move(region))),
      ram_pages_(Boot::parse(region_.boot()).value_or(Boot{}).machine.ram_pages) {
  const FramesLocked locked(store_);
  store_.free_list().unmap_before_reuse();
}

Status Memory::take_overhead(Reservation& reservation) {
  std::vector<PageNumber> extra;
  for (uint32_t page = pages(); page < space_.pages(); ++page) extra.push_back(PageNumber{page});
  return forget(extra, reservation);
}

// A page that had bytes here is being given others, so any state from outside is out of date.
std::optional<FrameId> Memory::vacate(PageNumber page, Reservation& reservation) {
  const FrameId before = space_.at(page).frame;
  if (!store_.arena().absent(before)) annex_->to_load = 0;
  const std::optional<FrameId> frame = space_.vacate(page, reservation);
  if (!frame || annex_[page] == Place::kInFrame) return frame;
  if (*frame == before) store_.arena().hollow_out(before);
  annex_.replaced().mark(page);
  annex_[page] = Place::kInFrame;
  return frame;
}

bool Memory::adopt(PageNumber page, FrameId frame) {
  space_.map(page, {frame});
  annex_.replaced().mark(page);
  annex_[page] = Place::kInFrame;
  return true;
}

void Memory::identify(PageNumber first, std::span<FrameId> frames) const {
  for (uint32_t number = raw(first); FrameId & frame : frames) {
    const PageNumber page{number++};
    frame = annex_[page] == Place::kShared ? space_.at(page).frame : kPrivatePage;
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
  return read(pages, borrowed_ ? Version::kHandedOver : Version::kLatest);
}

std::unique_ptr<PageReader> Memory::read_written(std::span<const PageNumber> pages) const {
  return read(pages, Version::kCheckpoint);
}

std::unique_ptr<PageReader> Memory::read(std::span<const PageNumber> pages, Version version) const {
  auto reader = std::make_unique<Reader>(store_, window_, version);
  for_each(pages, [&](PageNumber page) REQUIRES(frames_lock) {
    reader->add(page, space_.at(page).frame);
    return true;
  });
  return reader;
}

// Only a guest that is new is given frames, and each page once.
void Memory::map(PageNumber first, std::span<const FrameId> frames) {
  CHECK(!annex_->mapped);
  ArenaMemory::map(first, frames);
  if ((pages_mapped_ += frames.size()) == pages()) annex_->mapped = true;
}

// A private page is shared in the frame that it holds already.
Status Memory::check_sharable() const {
  Status fits;
  environment_.unlocked([&] {
    std::vector<Run> runs;
    for (uint32_t page = 0; page < ram_pages_; ++page)
      extend(runs, page, raw(space_.at(PageNumber{page}).frame));
    fits = check_mappings(mappings_for(runs, store_.capacity() + 1).size());
  });
  return fits;
}

// The stop may lapse at any moment. The keeper then takes back the pages that are kCopying, and
// those that have become kShared are as good as any.
Status Memory::gather(PageNumber first, uint32_t count) {
  if (space_.pages_held() != space_.pages()) return error(Code::kAborted, "the VM has ended");
  Reservation unreserved(store_);
  std::vector<PageNumber> pages;
  for (uint32_t number = raw(first); number < raw(first) + count; ++number) {
    const PageNumber page{number};
    if (allow_write(page, Access::kWrite, unreserved) == Grant::kNoFrame) return out_of_frames();
    if (step(annex_[page], Place::kInQemu, Place::kCopying) || annex_[page] == Place::kCopying)
      pages.push_back(page);
  }
  if (pages.empty() || !control_.gate.stopped()) return ok();

  Pins frames(store_);
  for_each(pages, [&](PageNumber page) REQUIRES(frames_lock) {
    frames.add(space_.at(page).frame);
    return true;
  });
  const std::unique_ptr<PageReader> reader = read(pages);
  environment_.unlocked([&] {
    reader->visit([&](size_t i, PageView bytes) {
      store_.arena().hollow_out(frames[i]);
      copy_page(bytes, store_.arena().write(frames[i]).data());
    });
  });
  if (reader->failed()) return error(Code::kInternal, "the VM's QEMU has died");
  annex_->forked = true;
  for (const PageNumber page : pages) step(annex_[page], Place::kCopying, Place::kShared);
  return ok();
}

Result<FrameId> Memory::share(PageNumber page) {
  if (annex_[page] == Place::kInFrame) annex_->forked = true;
  if (annex_[page] == Place::kShared || step(annex_[page], Place::kInFrame, Place::kShared))
    return ArenaMemory::share(page);
  return error(Code::kAborted, "the VM ran on while it was being cloned; try again");
}

// QEMU splits a page by itself, out of its overhead, and that is paid for here afterwards.
GuestMemory::Grant Memory::allow_write(PageNumber page, Access, Reservation& reservation) {
  step(annex_[page], Place::kTaken, Place::kInQemu);
  if (annex_[page] != Place::kSplit) return Grant::kInPlace;
  const FramesLocked locked(store_);
  const Grant grant = space_.make_own(page, reservation);
  if (grant != Grant::kNoFrame) annex_[page] = Place::kInQemu;
  return grant;
}

void Memory::settle() {
  Reservation unreserved(store_);
  for (uint32_t page = 0; page < pages(); ++page)
    allow_write(PageNumber{page}, Access::kWrite, unreserved);
}

}  // namespace caravan::qemu
