#include "migration/transfer/layout.h"

#include <algorithm>

namespace caravan {

std::optional<FrameId> ShareLayout::frame_for(ShareId share) {
  constexpr uint32_t kBlock = FreeList::kBlockFrames;
  if (raw(share) >= end_) {
    const uint32_t first = raw(share) / kBlock * kBlock;
    end_ = std::min<uint64_t>(uint64_t{first} + kBlock, linked_.size());
    beside_.reset();
    fresh_.reset();
    for (uint32_t other = first; other < end_ && !beside_; ++other) {
      const FrameId frame = linked_[ShareId{other}].frame;
      if (frame != kZeroFrame) beside_ = raw(frame) - other;
    }
  }
  const FreeList& unused = store_.free_list();
  const auto is_free = [&](uint32_t frame) {
    return frame <= store_.capacity() && unused.contains(FrameId{frame});
  };
  if (beside_ && is_free(raw(share) + *beside_)) return FrameId{raw(share) + *beside_};
  if (!fresh_) fresh_ = unused.next_whole_block(cursor_);
  if (!fresh_) return std::nullopt;
  cursor_ = FrameId{raw(*fresh_) + kBlock};
  const uint32_t frame = raw(*fresh_) + raw(share) % kBlock;
  return is_free(frame) ? std::optional(FrameId{frame}) : std::nullopt;
}

}  // namespace caravan
