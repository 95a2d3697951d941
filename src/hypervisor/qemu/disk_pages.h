#pragma once

#include <list>
#include <memory>
#include <unordered_map>
#include <vector>

#include "base/mutex.h"
#include "hypervisor/guest_memory.h"
#include "hypervisor/lending.h"
#include "hypervisor/qemu/abi/annex.h"
#include "hypervisor/qemu/abi/machine.h"

namespace caravan::qemu {

// The blocks of a QEMU guest's disk, as its agent moves them. Only the batches, `flush` and a
// checkpoint's `fill` touch its files. It may outlast the guest. Thread-safe.
class DiskPages : public std::enable_shared_from_this<DiskPages> {
 public:
  using Blocks = std::vector<uint32_t>;

  DiskPages(std::shared_ptr<const GuestRegion> region, const Boot& boot);

  uint32_t size() const { return size_; }
  const DiskTables& tables() const { return tables_; }
  DriveBay& bay() const { return bay_; }

  // As in GuestMemory.
  std::unique_ptr<PageReader> read(Blocks blocks);
  void forget(const Blocks& blocks);
  std::unique_ptr<PageWriter> install(Blocks blocks);
  Status take_failure();

  // Adds these blocks to a checkpoint, whose bytes end with theirs.
  std::unique_ptr<StagedCheckpoint> stage(std::unique_ptr<StagedCheckpoint> memory, Blocks blocks);
  // One has been lost, so no later one of this loan may reach the log.
  void break_loan() { broken_loan_ = loan_.load(); }
  void end_loan() { ++loan_; }

  Status flush();
  Status recover();

 private:
  class Reader;
  class Writer;
  class Staged;

  Result<disk::MovingDisk*> files();
  // Returns whether it is OK.
  bool note(const Status& status);

  const std::shared_ptr<const GuestRegion> region_;
  const uint32_t size_;
  const uint64_t mark_;
  DriveBay& bay_;
  const DiskTables tables_;
  std::atomic<uint64_t> loan_ = 1;
  std::atomic<uint64_t> logged_loan_ = 0;
  std::atomic<uint64_t> broken_loan_ = 0;

  Mutex opening_;
  // The last is the guest's. Any other has been replaced, and may still be in use.
  std::list<disk::MovingDisk> files_ GUARDED_BY(opening_);
  Mutex writing_;  // Taken before the next.
  Mutex mutex_;    // Never held across I/O.
  std::unordered_map<uint32_t, const Writer*> writers_ GUARDED_BY(mutex_);  // The newest, by block.
  std::string failure_ GUARDED_BY(mutex_);
};

}  // namespace caravan::qemu
