#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "hypervisor/memory/access.h"
#include "hypervisor/memory/frame_store.h"

namespace caravan {

// In place of a frame: the page is the guest's own, and only the guest knows where its bytes are.
inline constexpr FrameId kPrivatePage{~uint32_t{0}};

// A batch of one guest's pages, on their way out. It may be read whatever has become of the guest
// meanwhile.
class PageReader {
 public:
  virtual ~PageReader() = default;

  // Shows each page in turn, with its place in the batch. A view lasts only for that call. A page
  // that changes meanwhile may be seen torn.
  virtual void visit(absl::FunctionRef<void(size_t, PageView)> see) const = 0;
  // Some page that it has shown was noise, since its bytes had died with the guest's process.
  virtual bool failed() const { return false; }

  void copy_to(std::span<std::byte> to) const {
    visit([&](size_t i, PageView page) { copy_page(page, &to[i * kPageBytes]); });
  }
};

// A batch of one guest's pages, on their way in.
class PageWriter {
 public:
  virtual ~PageWriter() = default;

  virtual void fill(std::span<const std::byte> bytes) = 0;
  // Makes the pages present, except for those that have been forgotten or installed again since.
  virtual void publish() = 0;
  // The part of the arena that it fills, if any, so that huge pages can be put ahead of it.
  virtual std::span<const FrameId> arena_frames() const { return {}; }
};

// A guest's memory. Each page is either *private*, or maps a frame of the host's store read-only,
// which other pages may map too. A private page counts against the host's cap, but its bytes need
// not lie in the arena, so they are reached only through `read` and `install`.
//
// A page is *absent* while its bytes are yet to come from another host. A guest that touches an
// absent page faults, and so does one that writes a page which it has not been allowed to.
//
// Thread-safe, apart from the dirty log and `serve_faults`, which need the host's lock. Methods,
// and the batches' destructors, may take frames_lock, so only `identify` is called with that.
class GuestMemory {
 public:
  virtual ~GuestMemory() = default;

  virtual uint32_t pages() const = 0;
  // How many of those the guest itself can see. The rest follow them, and are its hypervisor's.
  virtual uint32_t ram_pages() const { return pages(); }
  // The last so many stand for the blocks of its disk, and hold no frames. A block that is still
  // its base's maps the zero frame, and any other is private.
  virtual uint32_t disk_pages() const { return 0; }
  uint32_t memory_pages() const { return pages() - disk_pages(); }
  // Why one of those could not be read or written, since the last call.
  virtual Status take_disk_failure() { return ok(); }
  // The kernel maps its shared frames, and not a table of ours. So it needs a *mapping* wherever
  // its frames stop keeping step with its pages, and takes no other shared frames once it has run.
  virtual bool mapped_by_kernel() const { return false; }

  // Identity.

  // The frame that each page of a range maps read-only, or kPrivatePage. It takes no lock, and its
  // answer holds for as long as the caller has frames_lock.
  virtual void identify(PageNumber first, std::span<FrameId> frames) const = 0;
  FrameId identify(PageNumber page) const {
    FrameId frame{};
    identify(page, {&frame, 1});
    return frame;
  }
  // How many of the `most` pages from `first` on are present, up to the first that is not.
  virtual uint32_t count_present(PageNumber first, uint32_t most) const = 0;
  bool present(PageNumber page) const { return count_present(page, 1) == 1; }

  // The dirty log. It has every page that was written, or that left a shared frame.

  // Empties the log, and calls `visit` with each of its pages, in rising order. A write that races
  // this is in the next harvest.
  virtual void harvest(absl::FunctionRef<void(PageNumber)> visit) = 0;
  // How many times a page has joined the log.
  virtual uint64_t pages_dirtied() const = 0;

  // Bytes. The pages must be present. But if it `keeps_old_bytes`, a page that was forgotten may be
  // read too: it is as it was, provided that `identify` still gives the same frame.
  virtual bool keeps_old_bytes() const { return false; }
  virtual std::unique_ptr<PageReader> read(std::span<const PageNumber> pages) const = 0;
  // For a checkpoint. A guest on loan may write a copy of a page before `allow_write`, and until
  // that call `read` shows the page as it was handed over.
  virtual std::unique_ptr<PageReader> read_written(std::span<const PageNumber> pages) const {
    return read(pages);
  }

  // Changes from outside. The guest must be paused, unless the pages are absent. Those that take
  // memory fail with RESOURCE_EXHAUSTED when there is none, perhaps having done a part.

  // Says that much is about to be mapped and installed.
  virtual void warm_up() const {}
  // Makes each page of a range share a frame, and passes over those that are kPrivatePage.
  virtual void map(PageNumber first, std::span<const FrameId> frames) = 0;
  void map(PageNumber page, FrameId frame) { map(page, {&frame, 1}); }
  // Makes pages private and absent.
  virtual Status forget(std::span<const PageNumber> pages, Reservation& reservation) = 0;
  // Both at once, for a range that has had no frames yet. It forgets those that are kPrivatePage.
  virtual Status lay_out(PageNumber first, std::span<const FrameId> frames,
                         Reservation& reservation) {
    std::vector<PageNumber> private_pages;
    for (uint32_t i = 0; i < frames.size(); ++i) {
      if (frames[i] == kPrivatePage) private_pages.push_back(PageNumber{raw(first) + i});
    }
    map(first, frames);
    return forget(private_pages, reservation);
  }
  // Forgets pages, and returns the way to give them their bytes. They land write-protected.
  virtual Result<std::unique_ptr<PageWriter>> install(std::span<const PageNumber> pages,
                                                      Reservation& reservation) = 0;
  // The same for pages that `lay_out` has made private, and that nothing has touched since.
  virtual Result<std::unique_ptr<PageWriter>> install_first(std::span<const PageNumber> pages,
                                                            Reservation& reservation) {
    return install(pages, reservation);
  }
  // In place of `install`, and before `map`: makes a page private in a frame that has its bytes
  // already, and that no page maps. False if it keeps no private pages in frames.
  virtual bool adopt(PageNumber /*page*/, FrameId /*frame*/) REQUIRES(frames_lock) { return false; }
  // These two need the host's lock, and may release it. The first fails if no guest could map all
  // of this one's pages. The second comes before `share` for each range of pages.
  virtual Status check_sharable() const { return ok(); }
  virtual Status gather(PageNumber /*first*/, uint32_t /*count*/) { return ok(); }
  // Puts a page in a frame that others may map, if it is not in one already.
  virtual Result<FrameId> share(PageNumber page) = 0;

  // Faults. The guest signals when it has a new one.

  // Offers each to `resolve`, which says whether the access can go ahead now. Returns whether all
  // could.
  virtual bool serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) = 0;
  // Forgets the faults of a paused guest. It makes them again if it still needs to.
  virtual void drop_faults() = 0;
  // Lets the guest write a page that is present, and puts that in the dirty log.
  enum class Grant { kInPlace, kSplit, kNoFrame };
  virtual Grant allow_write(PageNumber page, Access access, Reservation& reservation) = 0;
  // A guest may have written shared pages first, and left its faults for later. This gives those of
  // a paused one frames of their own, as far as there are any.
  virtual void settle() {}
  // These pages are present, and nobody needs to hear of their first write. It passes over any that
  // is shared or pinned.
  virtual void unprotect(std::span<const PageNumber> pages) = 0;
  // The next write to each page of a range faults.
  virtual void protect(PageNumber first, uint32_t count) = 0;
};

}  // namespace caravan
