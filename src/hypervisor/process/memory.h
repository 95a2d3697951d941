#pragma once

#include "hypervisor/guest_memory.h"
#include "hypervisor/process/address_space.h"
#include "hypervisor/process/execution.h"

namespace caravan {

// A simulated guest keeps its private pages in frames of the arena, like its shared ones. A batch
// pins its frames, so that none is freed or handed to another page while its bytes are moved.
class ArenaMemory final : public GuestMemory {
 public:
  // Takes over the references in the region's page table.
  ArenaMemory(FrameStore& store, const GuestRegion& region, const ProcessExecution& execution)
      : store_(store), region_(region), execution_(execution), space_(store, region.page_table()) {}

  AddressSpace& address_space() { return space_; }

  uint32_t pages() const override { return space_.pages(); }
  void identify(PageNumber first, std::span<FrameId> frames) const override;
  uint32_t count_present(PageNumber first, uint32_t most) const override;

  void harvest(absl::FunctionRef<void(PageNumber)> visit) override;
  uint64_t pages_dirtied() const override { return control_.pages_dirtied; }
  std::unique_ptr<PageReader> read(std::span<const PageNumber> pages) const override;

  void warm_up() const override;
  void map(PageNumber first, std::span<const FrameId> frames) override;
  Status forget(std::span<const PageNumber> pages, Reservation& reservation) override;
  Status lay_out(PageNumber first, std::span<const FrameId> frames,
                 Reservation& reservation) override;
  Result<std::unique_ptr<PageWriter>> install(std::span<const PageNumber> pages,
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

 private:
  // Calls `change` with frames_lock for each page, until that returns false.
  template <typename Change>
  bool for_each(std::span<const PageNumber> pages, Change change) const;

  FrameStore& store_;
  const GuestRegion& region_;
  ControlBlock& control_ = region_.control();
  const ProcessExecution& execution_;
  AddressSpace space_;
};

}  // namespace caravan
