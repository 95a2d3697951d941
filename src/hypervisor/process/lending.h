#pragma once

#include "hypervisor/lending.h"
#include "hypervisor/process/agent_area.h"
#include "hypervisor/process/memory.h"
#include "hypervisor/process/request_queue.h"

namespace caravan {

// The guest keeps a ReadSet on loan. A checkpoint is staged in fresh frames, and applied by
// way of a RedoLog.
class RedoLending : public Lending {
 public:
  RedoLending(FrameStore& store, const GuestRegion& region, ProcessExecution& execution,
              AddressSpace& space)
      : store_(store), region_(region), execution_(execution), space_(space) {}

  // Completes a checkpoint that was cut short. This comes before references are counted.
  static void redo_checkpoint(const GuestRegion& region);

  RequestQueue& queue() override { return queue_; }
  void end() override;
  void begin(uint64_t seed) override;
  Checkpoint take_checkpoint() override;
  Result<std::unique_ptr<StagedCheckpoint>> stage(std::span<const PageNumber> written,
                                                  std::string_view state, Excerpt replies,
                                                  Reservation& reservation) override;

 protected:
  virtual Status check(std::string_view state) const;
  // Gives the CpuState that would make this the guest's state, which has passed that check.
  virtual CpuState prepare(std::string_view state);
  virtual void applied() {}

  FrameStore& store_;
  const GuestRegion& region_;
  ProcessExecution& execution_;

 private:
  class Staged;

  void apply(const CpuState& cpu, std::span<const RedoLog::Page> pages, const Excerpt& replies);

  AddressSpace& space_;
  ProcessQueue queue_{region_, execution_};
};

}  // namespace caravan
