#pragma once

#include "hypervisor/lending.h"
#include "hypervisor/process/agent_area.h"
#include "hypervisor/process/memory.h"

namespace caravan {

// A checkpoint is staged in fresh frames, and applied by way of a RedoLog.
class RedoLending : public Lending {
 public:
  RedoLending(FrameStore& store, const GuestRegion& region, ProcessExecution& execution,
              ArenaMemory& memory)
      : store_(store), region_(region), execution_(execution), memory_(memory) {}

  // Completes a checkpoint that was cut short. This comes before references are counted.
  void redo_checkpoint();

  void begin(uint64_t seed) override;
  Checkpoint take_checkpoint() override;
  void end() override {}
  Result<std::unique_ptr<StagedCheckpoint>> stage(std::span<const PageNumber> written,
                                                  std::string_view state,
                                                  Reservation& reservation) override;

 protected:
  FrameStore& store_;
  const GuestRegion& region_;

 private:
  class Staged;

  void apply(std::string_view state, std::span<const RedoLog::Page> pages);

  ProcessExecution& execution_;
  ArenaMemory& memory_;
};

}  // namespace caravan
