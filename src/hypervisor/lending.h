#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "hypervisor/digest.h"
#include "hypervisor/lines.h"
#include "hypervisor/memory/frame_store.h"
#include "hypervisor/request_queue.h"

namespace caravan {

// What a guest has done since its last checkpoint. GuestMemory::read_written gives the bytes.
struct Checkpoint {
  // The pages that it used, written ones included, and a digest of what it first found in them. The
  // source's copy is as of the last checkpoint, so it must hold the same bytes.
  struct Reads {
    std::vector<PageNumber> pages;  // In rising order.
    Digest found;
  };

  std::vector<PageNumber> written;  // In rising order.
  // For each of those, at least the lines that have changed. Empty if the hypervisor cannot tell.
  std::vector<Lines> lines;
  std::string state;
  // Empty if the hypervisor cannot see reads. Then only the audit finds damage, and that may be
  // after a client has seen it.
  std::optional<Reads> reads;
};

// A checkpoint that has the memory it needs, beside the copy that it is for. Only `fill` is called
// without the host's lock. Destroying it changes nothing.
class StagedCheckpoint {
 public:
  virtual ~StagedCheckpoint() = default;

  virtual void fill(std::span<const std::byte> bytes) = 0;
  // The guest's disk has not taken those bytes, so it must not be applied.
  virtual bool failed() const { return false; }
  // Replaces the paused guest's pages and state, and lets its replies out: all of that or none,
  // even if the agent is killed meanwhile.
  virtual void apply() = 0;
};

// The capability to run on one host while another still owns the VM, and to be rolled back. A guest
// that lacks it stays paused from its handover to the commit.
//
// What a loan costs is the time that the guest is paused for checkpoints, which Borrower measures.
class Lending {
 public:
  static constexpr uint32_t kMaxCheckpointPages = 4096;

  virtual ~Lending() = default;

  // A *heavy* guest stops for milliseconds at each checkpoint, and has a large state.
  virtual bool heavy() const { return false; }
  virtual RequestQueue& queue() = 0;
  // On either host: the loan is over.
  virtual void end() = 0;

  // On the destination. The guest must be paused for the first two.

  // The guest as it is now is the base of its first checkpoint. Reads are hashed with `seed`.
  virtual void begin(uint64_t seed) = 0;
  // It empties the dirty log.
  virtual Checkpoint take_checkpoint() = 0;
  // It is about to be rolled back, so it must pause even if it waits for a page that never comes.
  virtual void abandon() {}
  // Once it has: the pages that were lost with that, whether or not it had written them.
  virtual std::vector<PageNumber> pages_lost() const { return {}; }

  // On the source. It fails with RESOURCE_EXHAUSTED if there is no memory for the pages, and
  // otherwise only if the state or the replies cannot be this guest's.
  virtual Result<std::unique_ptr<StagedCheckpoint>> stage(std::span<const PageNumber> written,
                                                          std::string_view state, Excerpt replies,
                                                          Reservation& reservation) = 0;
};

}  // namespace caravan
