#pragma once

#include <optional>
#include <vector>

#include "base/atomic_array.h"
#include "base/environment.h"
#include "hypervisor/guest_memory.h"
#include "hypervisor/memory/frame_store.h"
#include "migration/transfer/message.h"

namespace caravan {

inline TemplateIdentity identity_of(const wire::Offer::Template& offered) {
  return {offered.name(), offered.digest(), offered.pages()};
}

// The source's one table of the shared frames of a whole group. It goes by identity, never by
// contents.
//
// It holds no references, so a drain costs the source no memory and guests split, free and take
// over frames as they always do. A share whose frame has come to the end of that life is *dead*:
// every page that mapped it has been marked dirty, and will be sent on its own.
class ShareMap {
 public:
  // In place of a share.
  static constexpr ShareId kPrivate{~0U};
  static constexpr ShareId kZeros{~1U};

  explicit ShareMap(FrameStore& store) : store_(store), numbers_(store.capacity() + 1UL) {}

  // The share that each page of a range belongs to, which may be new. Thread-safe.
  void enrol(const GuestMemory& memory, PageNumber first, std::span<ShareId> shares)
      EXCLUDES(frames_lock);

  // Makes shares of the pages of one of `templates` that no guest maps. Thread-safe.
  void enrol_rest(size_t template_index) EXCLUDES(frames_lock);

  // It takes no lock, and its answer holds for as long as the caller has frames_lock.
  std::optional<ShareId> find(FrameId frame) const {
    if (frame == kPrivatePage) return std::nullopt;
    const uint64_t entry = numbers_.load(frame);
    const auto number = static_cast<uint32_t>(entry);
    if (number == 0 || !store_.current({frame, static_cast<uint32_t>(entry >> 32)}))
      return std::nullopt;
    return ShareId{number - 1};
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
  // The range that the last template's frame went into. It holds for one hold of frames_lock.
  struct LastRange {
    TemplateSlot slot{};
    wire::Offer::Template* range = nullptr;
  };

  ShareId enrol(FrameId frame, LastRange& last) REQUIRES(frames_lock);
  void set_frame(ShareId share, FrameId frame) REQUIRES(frames_lock);
  ShareId number(FrameId frame, LastRange& last) REQUIRES(frames_lock);
  uint32_t take_numbers(uint32_t count) REQUIRES(frames_lock);
  wire::Offer::Template& range_for(TemplateIndex::Origin origin) REQUIRES(frames_lock);

  FrameStore& store_;
  // In slices, each empty until it is needed, so that growing never takes long.
  std::vector<std::vector<FrameIdentity>> shares_ GUARDED_BY(frames_lock);
  uint32_t numbers_used_ GUARDED_BY(frames_lock) = 0;
  // Each frame's generation, above one more than its share. It changes only with frames_lock.
  AtomicArray<FrameId> numbers_;
  std::vector<wire::Offer::Template> templates_ GUARDED_BY(frames_lock);
  uint32_t count_ GUARDED_BY(frames_lock) = 0;
};

}  // namespace caravan
