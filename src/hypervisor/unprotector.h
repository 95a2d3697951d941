#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "hypervisor/memory/frame_store.h"
#include "hypervisor/vm.h"

namespace caravan {

// Lets a VM write the pages that it no longer shares, so that it needs no agent for those. A clone,
// a dump or a loan leaves them write-protected. A template's pages stay so, for other VMs to share.
//
// A frame does not know who maps it. So whenever one has been left to a single user, this walks the
// tables of all idle residents, and then rests for about a hundred times as long.
//
// Call it with the host's lock, which it never releases.
class Unprotector {
 public:
  explicit Unprotector(FrameStore& store) : store_(store) {}

  bool rests(Instant now) const { return !due_.empty() || now < rests_until_; }
  bool is_due(const Vm& vm) const;
  void take_on(const std::vector<std::shared_ptr<Vm>>& vms, Instant now);
  // Does a slice, and returns whether more can be done right now.
  bool unprotect_some();

 private:
  void unprotect_slice(GuestMemory& memory);

  FrameStore& store_;
  std::deque<std::weak_ptr<Vm>> due_;
  uint32_t next_page_ = 0;  // Of the first.
  uint64_t as_of_ = 0;      // The store's `frames_left_alone` as this walk began.
  Instant rests_until_{};
};

}  // namespace caravan
