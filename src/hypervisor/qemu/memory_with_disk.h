#pragma once

#include "hypervisor/qemu/disk_pages.h"

namespace caravan::qemu {

// A guest's memory, and then the blocks of its disk as more pages. So a migration copies, lends
// and audits a disk without knowing of it.
class MemoryWithDisk final : public GuestMemory {
 public:
  MemoryWithDisk(GuestMemory& memory, DiskPages& disk) : memory_(memory), disk_(disk) {}

  uint32_t pages() const override { return first_block_ + disk_.size(); }
  uint32_t ram_pages() const override { return memory_.ram_pages(); }
  uint32_t disk_pages() const override { return disk_.size(); }
  Status take_disk_failure() override { return disk_.take_failure(); }
  bool mapped_by_kernel() const override { return true; }

  void identify(PageNumber first, std::span<FrameId> frames) const override;
  uint32_t count_present(PageNumber first, uint32_t most) const override;
  void harvest(absl::FunctionRef<void(PageNumber)> visit) override;
  uint64_t pages_dirtied() const override { return memory_.pages_dirtied(); }
  std::unique_ptr<PageReader> read(std::span<const PageNumber> pages) const override;
  std::unique_ptr<PageReader> read_written(std::span<const PageNumber> pages) const override;

  void warm_up() const override { memory_.warm_up(); }
  void map(PageNumber first, std::span<const FrameId> frames) override;
  Status forget(std::span<const PageNumber> pages, Reservation& reservation) override;
  Result<std::unique_ptr<PageWriter>> install(std::span<const PageNumber> pages,
                                              Reservation& reservation) override;
  // These three are only for pages of its memory.
  Status check_sharable() const override { return memory_.check_sharable(); }
  Status gather(PageNumber first, uint32_t count) override { return memory_.gather(first, count); }
  Result<FrameId> share(PageNumber page) override { return memory_.share(page); }

  bool serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) override;
  void drop_faults() override;
  Grant allow_write(PageNumber page, Access access, Reservation& reservation) override;
  void settle() override { memory_.settle(); }
  // The keeper knows by itself when to ask.
  void unprotect(std::span<const PageNumber>) override {}
  void protect(PageNumber, uint32_t) override {}

 private:
  using Pages = std::span<const PageNumber>;

  bool is_block(PageNumber page) const { return raw(page) >= first_block_; }
  // How many pages of a range are in memory.
  size_t in_memory(PageNumber first, size_t count) const {
    return is_block(first) ? 0 : std::min<size_t>(count, first_block_ - raw(first));
  }
  // Each has only pages of one kind.
  std::vector<Pages> parts_of(Pages pages) const;
  DiskPages::Blocks blocks_of(Pages pages) const;
  std::unique_ptr<PageReader> read(Pages pages, bool written) const;

  GuestMemory& memory_;
  DiskPages& disk_;
  const uint32_t first_block_ = memory_.pages();
};

}  // namespace caravan::qemu
