#pragma once

#include "hypervisor/process/lending.h"
#include "hypervisor/qemu/disk_pages.h"
#include "hypervisor/qemu/memory.h"

namespace caravan::qemu {

// A QEMU guest's loan. It keeps no ReadSet, and its requests are Ethernet frames (keeper/port.h).
//
// On the destination, a QEMU serves one loan. If that is abandoned, the QEMU is thrown away, and
// the source sends again whatever pages it had. On the source, a checkpoint lands in frames. The
// QEMU that has stood still there drops its older pages, and loads the last state if it runs again.
class Lending final : public RedoLending {
 public:
  Lending(FrameStore& store, const GuestRegion& region, ProcessExecution& execution, Memory& memory,
          DiskPages* disk = nullptr);

  bool heavy() const override { return true; }
  void begin(uint64_t seed) override;
  Checkpoint take_checkpoint() override;
  void end() override;
  void abandon() override;
  std::vector<PageNumber> pages_lost() const override;
  Result<std::unique_ptr<StagedCheckpoint>> stage(std::span<const PageNumber> written,
                                                  std::string_view state, Excerpt replies,
                                                  Reservation& reservation) override;

 private:
  Status check(std::string_view state) const override { return check_state(state); }
  CpuState prepare(std::string_view state) override;
  void applied() override;

  Memory& memory_;
  DiskPages* const disk_;  // Null if it has none.
  const Annex annex_{region_};
  uint32_t pages_to_drop_ = 0;
};

}  // namespace caravan::qemu
