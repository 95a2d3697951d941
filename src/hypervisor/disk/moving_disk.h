#pragma once

#include <functional>

#include "hypervisor/disk/overlay.h"

namespace caravan::disk {

// A VM's disk, with what it takes to move it. Its agent and its keeper each open it. Thread-safe,
// and everything blocks.
//
// A migration sees each block as a *page*. One that is still the base's is a page of zeros, so it
// costs nothing. One that the guest has filled with zeros starts with the VM's *mark* instead,
// which is random, and hidden from the guest.
//
// While the guest is lent, its checkpoints reach the source's disk by way of a *log*. Each is
// durable there before its receipt, and reaches the overlay only once the guest's memory has it
// too. So a power cut leaves the disk as some checkpoint had it, and never between two.
class MovingDisk {
 public:
  using Blocks = std::span<const uint32_t>;

  // What the processes have in common. It starts as zeros.
  struct State {
    Overlay::State overlay;
    std::atomic<bool> logging;  // There may be a log.
    // Offsets in that. The agent moves `applied` to what `append` has given.
    std::atomic<uint64_t> merged;
    std::atomic<uint64_t> applied;
    std::atomic<uint64_t> end;
  };

  // Pages need no base, so the folder may still lack that.
  static Result<MovingDisk> open(const std::filesystem::path& folder, uint32_t pages, uint64_t mark,
                                 State& state, BlockSet blocks);

  Overlay& overlay() { return overlay_; }

  Status read_pages(Blocks blocks, std::span<std::byte> pages);
  Status write_pages(Blocks blocks, std::span<const std::byte> pages);
  // Makes all that has been written or applied durable.
  Status flush();

  // Logs a checkpoint durably, unless it is no longer `wanted` when its turn comes. Gives its end,
  // or 0 if it has no blocks. The `first` of a loan makes the guest's earlier writes durable too,
  // since it may flush them on the other host.
  Result<uint64_t> append(Blocks blocks, std::span<const std::byte> pages, bool first,
                          const std::function<bool()>& wanted);
  // Before the guest runs here again. It drops the checkpoints that were never applied.
  Status end_log();
  // Before the guest boots. It keeps every checkpoint that is whole.
  Status recover();
  // As in Overlay, for a guest that runs here and is not on loan.
  Status copy_back_to(const std::filesystem::path& folder);

 private:
  MovingDisk(Fd folder, Overlay overlay, uint64_t mark, State& state)
      : folder_(std::move(folder)), overlay_(std::move(overlay)), mark_(mark), state_(&state) {}

  Status catch_up();
  // These need the log's lock. The first gives the end of the record, or DATA_LOSS if it is torn.
  Result<uint64_t> merge_record(const Fd& log, uint64_t offset);
  Status merge_applied();
  Status remove_log();

  // By descriptor, since a VM that has left may come back to a new folder of the same name.
  Fd folder_;
  Overlay overlay_;
  uint64_t mark_;
  State* state_;
};

}  // namespace caravan::disk
