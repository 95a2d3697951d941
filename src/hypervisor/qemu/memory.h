#pragma once

#include <memory>

#include "hypervisor/process/memory.h"
#include "hypervisor/qemu/abi/annex.h"

namespace caravan::qemu {

// A QEMU guest's memory, as the agent sees it. Whatever comes from outside goes into frames, just
// as for a simulated guest. What differs is that a private page may have moved into QEMU (see
// Place).
//
// A QEMU that has been taken over keeps whatever it has once mapped, and only hollowing a frame out
// takes that away. So a frame that may have been shared is hollowed out before it gets other bytes,
// whether it comes from the free list or is taken over in place.
class Memory final : public ArenaMemory {
 public:
  Memory(FrameStore& store, std::shared_ptr<const GuestRegion> region,
         const ProcessExecution& execution, uint32_t pages);

  // Gives each page of the table that is past the guest's own a hollow frame.
  Status take_overhead(Reservation& reservation);

  void note_replaced(PageNumber page) override;

  uint32_t ram_pages() const override;
  void identify(PageNumber first, std::span<FrameId> frames) const override;
  void harvest(absl::FunctionRef<void(PageNumber)> visit) override;
  std::unique_ptr<PageReader> read(std::span<const PageNumber> pages) const override;

  // To hollow out one frame of a huge page is to unmap all the others.
  bool gains_from_huge_pages() const override { return false; }
  void map(PageNumber first, std::span<const FrameId> frames) override;
  Result<FrameId> share(PageNumber page) override;

  Grant allow_write(PageNumber page, Access access, Reservation& reservation) override;
  void settle(Reservation& reservation) override;
  void unprotect(std::span<const PageNumber> pages) override;
  void protect(PageNumber first, uint32_t count) override;

 private:
  class Window;
  class Reader;

  void note_taken_over(PageNumber page) override;
  // Leaves the page with a hollow frame of its own.
  Grant own_frame(PageNumber page, Reservation& reservation);

  const std::shared_ptr<Window> window_;
  const Annex annex_{region_};
  std::atomic<uint64_t> pages_mapped_;
  Instant swept_at_{};
};

}  // namespace caravan::qemu
