#pragma once

#include <optional>
#include <vector>

#include "base/environment.h"
#include "base/sparse_array.h"
#include "hypervisor/guest_memory.h"
#include "hypervisor/memory/frame_store.h"
#include "migration/transfer/message.h"

namespace caravan {

// The source's one table of the shared frames of a whole group. It goes by identity, never by
// contents.
//
// It holds no references, so a drain costs the source no memory and guests split, free and take
// over frames as they always do. A share whose frame has come to the end of that life is *dead*:
// every page that mapped it has been marked dirty, and will be sent on its own.
class ShareMap {
 public:
  explicit ShareMap(FrameStore& store) : store_(store), numbers_(store.capacity() + 1UL) {}

  // The share that a page with this identity belongs to, which may be new. Empty for a private
  // page.
  std::optional<ShareId> enrol(FrameId frame) REQUIRES(frames_lock) {
    if (frame == kPrivatePage) return std::nullopt;
    if (const std::optional<ShareId> known = find(frame)) return known;
    // A template's frame is a share even with one user: the destination may have it, or want it for
    // a later group. The group's guests are residents, so what is claimed of their frames is true.
    if (store_.references(frame) == 1 && !store_.templates().origin_or_claim(frame))
      return std::nullopt;
    return add(frame);
  }

  std::optional<ShareId> find(FrameId frame) const REQUIRES(frames_lock) {
    if (frame == kPrivatePage) return std::nullopt;
    const ShareId share = numbers_[frame];
    if (raw(share) < numbers() && this->frame(share) == frame) return share;
    return std::nullopt;
  }

  // Empty if the share is dead, or if no page maps that number.
  std::optional<FrameId> frame(ShareId share) const REQUIRES(frames_lock) {
    const std::vector<FrameIdentity>& slice = shares_[raw(share) / kSliceEntries];
    if (slice.empty()) return std::nullopt;
    const FrameIdentity identity = slice[raw(share) % kSliceEntries];
    if (identity.frame == kZeroFrame || !store_.current(identity)) return std::nullopt;
    return identity.frame;
  }

  uint32_t numbers() const REQUIRES(frames_lock) { return numbers_used_; }
  uint32_t count() const REQUIRES(frames_lock) { return count_; }
  const std::vector<wire::Offer::Template>& templates() const REQUIRES(frames_lock) {
    return templates_;
  }

 private:
  ShareId add(FrameId frame) REQUIRES(frames_lock);
  ShareId number(FrameId frame) REQUIRES(frames_lock);
  uint32_t take_numbers(uint32_t count) REQUIRES(frames_lock);
  wire::Offer::Template& range_for(TemplateIndex::Origin origin) REQUIRES(frames_lock);

  FrameStore& store_;
  // In slices, each empty until it is needed, so that growing never takes long.
  std::vector<std::vector<FrameIdentity>> shares_ GUARDED_BY(frames_lock);
  uint32_t numbers_used_ GUARDED_BY(frames_lock) = 0;
  SparseArray<FrameId, ShareId> numbers_
      GUARDED_BY(frames_lock);  // Believed only if `shares_` agrees.
  std::vector<wire::Offer::Template> templates_ GUARDED_BY(frames_lock);
  uint32_t count_ GUARDED_BY(frames_lock) = 0;
};

}  // namespace caravan
