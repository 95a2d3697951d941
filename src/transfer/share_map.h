#pragma once

#include <optional>
#include <vector>

#include "abi/page_table.h"
#include "base/sparse_array.h"
#include "memory/frame_store.h"
#include "transfer/parcel.h"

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

  // The share that a page with this mapping belongs to, which may be new. Empty for a private page.
  std::optional<ShareId> enrol(Mapping mapping);
  std::optional<ShareId> find(FrameId frame) const;
  // Empty if the share is dead, or if no page maps that number.
  std::optional<FrameId> frame(ShareId share) const;

  uint32_t numbers() const { return static_cast<uint32_t>(shares_.size()); }
  uint32_t count() const { return count_; }
  const std::vector<wire::Offer::Template>& templates() const { return templates_; }

 private:
  ShareId number(FrameId frame);
  wire::Offer::Template& range_of(TemplateSlot slot);

  FrameStore& store_;
  std::vector<FrameIdentity> shares_;
  SparseArray<FrameId, ShareId> numbers_;  // Believed only if `shares_` agrees.
  std::vector<wire::Offer::Template> templates_;
  uint32_t count_ = 0;
};

}  // namespace caravan
