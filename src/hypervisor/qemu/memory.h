#pragma once

#include <memory>

#include "hypervisor/process/memory.h"
#include "hypervisor/qemu/abi/annex.h"

namespace caravan::qemu {

// A QEMU guest's memory, as the agent sees it. Whatever comes from outside goes into frames, just
// as for a simulated guest. What differs is that a private page may have moved into QEMU (see
// Place). QEMU is read only without the host's lock.
//
// A QEMU that has been taken over keeps whatever it has once mapped, and only hollowing a frame out
// takes that away. So a frame that may have been shared is hollowed out before it gets other bytes,
// whether it comes from the free list or is taken over in place.
class Memory final : public ArenaMemory {
 public:
  Memory(FrameStore& store, Environment& environment, std::shared_ptr<const GuestRegion> region,
         const ProcessExecution& execution);

  // Gives each page of the table that is past the guest's own a hollow frame.
  Status take_overhead(Reservation& reservation);

  // While it is on loan here, `read` is for the audit, and never waits for QEMU.
  void set_borrowed(bool borrowed) { borrowed_ = borrowed; }

  uint32_t ram_pages() const override { return ram_pages_; }
  bool mapped_by_kernel() const override { return true; }
  void identify(PageNumber first, std::span<FrameId> frames) const override;
  void harvest(absl::FunctionRef<void(PageNumber)> visit) override;
  std::unique_ptr<PageReader> read(std::span<const PageNumber> pages) const override;
  std::unique_ptr<PageReader> read_written(std::span<const PageNumber> pages) const override;

  void map(PageNumber first, std::span<const FrameId> frames) override;
  bool adopt(PageNumber page, FrameId frame) override REQUIRES(frames_lock);
  Status check_sharable() const override;
  Status gather(PageNumber first, uint32_t count) override;
  Result<FrameId> share(PageNumber page) override;

  Grant allow_write(PageNumber page, Access access, Reservation& reservation) override;
  void settle() override;
  // The keeper lets the guest write whatever it likes.
  void unprotect(std::span<const PageNumber>) override {}
  void protect(PageNumber, uint32_t) override {}

 private:
  class Window;
  class Reader;

  enum class Version { kLatest, kHandedOver, kCheckpoint };
  std::unique_ptr<PageReader> read(std::span<const PageNumber> pages, Version version) const;

  std::optional<FrameId> vacate(PageNumber page, Reservation& reservation) override
      REQUIRES(frames_lock);

  Environment& environment_;
  const std::shared_ptr<Window> window_;
  const Annex annex_{region_};
  const uint32_t ram_pages_;
  std::atomic<uint64_t> pages_mapped_;
  std::atomic<bool> borrowed_ = false;
  Instant swept_at_{};
};

}  // namespace caravan::qemu
