#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/sparse_array.h"
#include "hypervisor/memory/frames_lock.h"

namespace caravan {

// What one guest holds of its host's frame store. It is for the host's bookkeeping, and a migration
// has no use for it: a frame that is named here need not have the page's bytes.
class FrameAccount {
 public:
  virtual ~FrameAccount() = default;

  // The pages below this still hold what they map. Any past the guest's own are its *overhead*:
  // they stand for the memory that its hypervisor needs besides.
  virtual uint32_t pages_held() const = 0;
  // The frame that a page holds a reference to, or the zero frame if it holds none.
  virtual FrameId frame_held(PageNumber page) const = 0;
  // Lets go of up to `most` pages, from the end, which then map the zero frame. Returns whether
  // any are left.
  virtual bool release_some(uint32_t most) EXCLUDES(frames_lock) = 0;

  // For a recount: adds up to `most` further pages to `references`, and keeps that up to date with
  // them until `stop_counting`. Returns how many of them are writable although their frame is
  // shared.
  using References = SparseArray<FrameId, uint32_t>;
  virtual uint32_t count_some(References& references, uint32_t most) REQUIRES(frames_lock) = 0;
  virtual bool counted() const REQUIRES(frames_lock) = 0;
  virtual void stop_counting() REQUIRES(frames_lock) = 0;
};

}  // namespace caravan
