#pragma once

#include <algorithm>

#include "hypervisor/guest_memory.h"
#include "hypervisor/process/address_space.h"
#include "hypervisor/process/execution.h"

namespace caravan {

// Memory whose private pages are in frames of the arena, like its shared ones. A batch
// pins its frames, so that none is freed or handed to another page while its bytes are moved.
class ArenaMemory : public GuestMemory {
 public:
  // Takes over the references in the region's page table, whose first `pages` are the guest's.
  ArenaMemory(FrameStore& store, const GuestRegion& region, const ProcessExecution& execution,
              uint32_t pages)
      : store_(store),
        region_(region),
        execution_(execution),
        space_(store, region.page_table()),
        pages_(pages) {}

  AddressSpace& address_space() { return space_; }

  uint32_t pages() const override { return pages_; }
  void identify(PageNumber first, std::span<FrameId> frames) const override;
  uint32_t count_present(PageNumber first, uint32_t most) const override;

  void harvest(absl::FunctionRef<void(PageNumber)> visit) override;
  uint64_t pages_dirtied() const override { return control_.pages_dirtied; }
  bool keeps_old_bytes() const override { return !mapped_by_kernel(); }
  std::unique_ptr<PageReader> read(std::span<const PageNumber> pages) const override;

  void warm_up() const override;
  void map(PageNumber first, std::span<const FrameId> frames) override;
  Status forget(std::span<const PageNumber> pages, Reservation& reservation) override;
  Status lay_out(PageNumber first, std::span<const FrameId> frames,
                 Reservation& reservation) override;
  Result<std::unique_ptr<PageWriter>> install(std::span<const PageNumber> pages,
                                              Reservation& reservation) override;
  Result<std::unique_ptr<PageWriter>> install_first(std::span<const PageNumber> pages,
                                                    Reservation& reservation) override;
  bool adopt(PageNumber page, FrameId frame) override REQUIRES(frames_lock) {
    space_.map(page, {frame});
    return true;
  }
  Result<FrameId> share(PageNumber page) override;

  bool serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) override;
  void drop_faults() override;
  Grant allow_write(PageNumber page, Access access, Reservation& reservation) override;
  void unprotect(std::span<const PageNumber> pages) override;
  void protect(PageNumber first, uint32_t count) override;

 protected:
  // Gives a page an absent frame of its own.
  virtual std::optional<FrameId> vacate(PageNumber page, Reservation& reservation)
      REQUIRES(frames_lock) {
    return space_.vacate(page, reservation);
  }

  // Calls `change` with frames_lock for each page, until that returns false.
  bool for_each(std::span<const PageNumber> pages, auto change) const {
    while (!pages.empty()) {
      const auto some = pages.first(std::min<size_t>(pages.size(), kEntriesPerHold));
      pages = pages.subspan(some.size());
      for (const PageNumber page : some) store_.prefetch(space_.at(page).frame);
      const FramesLocked locked(store_);
      for (const PageNumber page : some) {
        if (!change(page)) return false;
      }
    }
    return true;
  }

  FrameStore& store_;
  const GuestRegion& region_;
  ControlBlock& control_ = region_.control();
  const ProcessExecution& execution_;
  AddressSpace space_;

 private:
  void pin(std::span<const PageNumber> pages, Pins& pins) const;

  const uint32_t pages_;
};

}  // namespace caravan
