#pragma once

#include <array>
#include <optional>
#include <vector>

#include "migration/transfer/group.h"
#include "migration/transfer/share_map.h"

namespace caravan {

// A fork's private page was split from its parent's frame, which its parent or its siblings may
// still map as a share. Nobody records who forked whom, so a guest's *kin* are the guests that it
// is found to share frames of no template with. This never looks at contents.
class Kin {
 public:
  // It samples the guests' tables. They and the shares must outlive it.
  Kin(FrameStore& store, const Group& group, const ShareMap& shares) EXCLUDES(frames_lock);

  bool empty() const { return kin_.empty(); }
  bool has(GuestIndex guest) const { return !empty() && !kin_[guest].empty(); }
  // The share of no template that the nearest of them has at that page. Thread-safe.
  std::optional<ShareId> share_at(GuestIndex guest, PageNumber page) const REQUIRES(frames_lock);

 private:
  std::optional<ShareId> own_share_at(GuestIndex guest, PageNumber page) const
      REQUIRES(frames_lock);

  FrameStore& store_;
  const Group& group_;
  const ShareMap& shares_;
  PerGuest<std::vector<GuestIndex>> kin_;  // The nearest first.
};

}  // namespace caravan
