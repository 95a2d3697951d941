#pragma once

#include <cstdint>
#include <optional>

#include "base/sparse_array.h"
#include "hypervisor/memory/frame_store.h"
#include "migration/transfer/message.h"

namespace caravan {

// Counts the places at which one rising series of numbers stops keeping step with another. A guest
// that is GuestMemory::mapped_by_kernel needs a mapping for each, between its pages and its frames.
class Breaks {
 public:
  void add(uint32_t from, uint32_t to) { count_ += std::exchange(offset_, to - from) != to - from; }
  uint32_t count() const { return count_; }

 private:
  std::optional<uint32_t> offset_;
  uint32_t count_ = 0;
};

// Chooses frames that keep step with a group's share numbers, and so with the pages of its
// templates. A share that the group does not map leaves a hole, which a later group can fill in the
// same step, and which others take only when no whole block is free.
//
// It takes no frame, so a dry run can use it too.
class ShareLayout {
 public:
  // `linked` has the frames that the host has already, and the zero frame for other shares.
  ShareLayout(FrameStore& store, const SparseArray<ShareId, FrameIdentity>& linked)
      : store_(store), linked_(linked) {}

  // A free frame for a share that has none. Ask in rising order. Empty if any would be as good.
  std::optional<FrameId> frame_for(ShareId share) REQUIRES(frames_lock);

 private:
  FrameStore& store_;
  const SparseArray<ShareId, FrameIdentity>& linked_;
  uint32_t end_ = 0;                // Of the block of shares that the next two are for.
  std::optional<uint32_t> beside_;  // From a share to its frame, beside those that are linked.
  std::optional<FrameId> fresh_;    // The start of its own block of frames.
  FrameId cursor_ = kZeroFrame;
};

}  // namespace caravan
