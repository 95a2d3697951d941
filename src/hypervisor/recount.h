#pragma once

#include <cstdint>

#include "hypervisor/hypervisor.h"

namespace caravan {

// Counts every reference afresh from page tables and templates, and compares.
//
// It works in slices, and the host may carry on between them. The answer is exact all the same: a
// table keeps the count up to date with any change to a page that has been counted, and a frame is
// judged only while every page has been. A host can have one at a time, and it must be finished.
class Recount {
 public:
  struct Findings {
    uint64_t mapped = 0;  // Frames that a page table or a held template maps.
    uint64_t leaked = 0;  // Frames in use that nothing maps or pins.
    uint64_t wrong = 0;   // Counts that differ, and writable pages that share a frame.
  };

  // Making and destroying one needs no lock.
  explicit Recount(FrameStore& store) : store_(store), references_(store_.capacity() + 1UL) {}
  // Without a break.
  static Findings of(Hypervisor& host);

  // Does a slice, and returns whether there is more.
  bool count_some(const Hypervisor& host);
  const Findings& findings() const { return findings_; }

 private:
  void judge(FrameId frame) REQUIRES(frames_lock);
  void finish(const Hypervisor& host) REQUIRES(frames_lock);

  FrameStore& store_;
  FrameAccount::References references_;
  uint32_t judged_ = 0;  // The frames up to this one.
  uint64_t only_pinned_ = 0;
  Findings findings_;
};

}  // namespace caravan
