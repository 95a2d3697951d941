#pragma once

#include <utility>

#include "base/ids.h"
#include "base/random.h"
#include "hypervisor/digest.h"
#include "hypervisor/simulated/abi/control_block.h"
#include "hypervisor/simulated/abi/dirty_log.h"

namespace caravan {

// A view of the pages that a lent guest has used since its last checkpoint, and of what it found in
// them. A write counts as a use, because the rest of the page goes back to the source with it.
//
// The source's copy is as of that same checkpoint, so it must hold the same bytes. It validates the
// read set before it applies the next one, as a database does before it commits an optimistic
// transaction. Work that was done on damaged memory therefore reaches neither that copy nor a
// client.
//
// Like the CPU state, it belongs to the guest inside the gate, and otherwise to the agent.
class ReadSet {
 public:
  ReadSet(DirtyLog pages, ControlBlock& control) : pages_(pages), control_(control) {}

  // Only a page's first use counts, and it must come before any write.
  void add(PageNumber page, PageView bytes) const {
    if (control_.tracks_reads && pages_.mark(page))
      control_.read_digest.add(page, hash_bytes(bytes, control_.hash_seed));
  }

  // Empties the set, and calls `visit` with each of its pages, in rising order.
  template <typename Visit>
  Digest take(Visit visit) const {
    pages_.harvest(visit);
    return std::exchange(control_.read_digest, {});
  }

 private:
  DirtyLog pages_;
  ControlBlock& control_;
};

}  // namespace caravan
