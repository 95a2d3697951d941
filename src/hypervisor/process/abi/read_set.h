#pragma once

#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/random.h"
#include "hypervisor/digest.h"
#include "hypervisor/process/abi/control_block.h"
#include "hypervisor/process/abi/dirty_log.h"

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

  bool kept() const { return control_.tracks_reads; }
  bool empty() const { return control_.read_digest == Digest{}; }
  uint64_t hash(PageView bytes) const { return hash_bytes(bytes, control_.hash_seed); }

  // Adds a page's first use, which must come before any write. Returns its hash, if it was that.
  std::optional<uint64_t> add(PageNumber page, PageView bytes) const {
    if (!kept() || !pages_.mark(page)) return std::nullopt;
    const uint64_t found = hash(bytes);
    control_.read_digest.add(page, found);
    return found;
  }
  // A later use found other bytes, which the guest did not write. The page then counts twice, so
  // the source's digest cannot be the same, and the difference names the page.
  void add_change(PageNumber page, uint64_t found) const { control_.read_digest.add(page, found); }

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
