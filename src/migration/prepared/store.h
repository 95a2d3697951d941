#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <bitset>
#include <map>
#include <memory>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "migration/prepared/slots.h"
#include "migration/transfer/message.h"

namespace caravan {

// The frames of a prepared copy on its destination, by slot. No guest maps them, and no template
// names them: each has only a pin, until a drain *claims* it for its guests. So the copy ends with
// its agent, and can be given up at any moment before that.
//
// Call it with the host's lock, except for `adopt`. It must be empty when it is destroyed.
class PreparedStore final : public Reclaimable {
 public:
  explicit PreparedStore(Hypervisor& host) : host_(host) {}

  // The number of the copy that it holds, or 0 for none.
  uint64_t copy() const { return copy_; }
  uint64_t frames() const { return held_; }
  bool gave_way() const { return gave_way_; }
  bool claimed() const { return claimed_; }

  // False while the frames of the last copy are still here.
  bool begin(uint64_t copy);
  // It releases the lock. If there is no room for the frames, the copy gives way.
  Status land(const wire::Fill& fill, const Payload& payload);
  // Ends the copy. `tidy_some` then frees what no drain has claimed, and says if there is more.
  void discard();
  bool tidy_some();

  // For a drain. If every slot is here, it shows each share's frame to `link`, which says whether
  // it has a use for that, and returns how many frames the drain is spared. It yields.
  using Link = absl::FunctionRef<bool(ShareId, FrameId)>;
  std::optional<uint64_t> claim(const wire::Claim& claim, Link link);
  // Gives the pages of a Map that have slots their frames, and takes them out of `private_pages`.
  // Call `discard` first. Thread-safe.
  Result<std::vector<PageNumber>> adopt(const wire::Map& map, GuestMemory& memory,
                                        std::vector<PageNumber>& private_pages);
  // A disk's blocks stay in that list, since it may have yet to be made. They land later, as if
  // they had come with their Map. `pack_blocks` gives the next few, if any, and releases the lock.
  bool has_blocks(GuestIndex guest) const;
  bool has_blocks() const { return batches_ > 0; }
  bool pack_blocks(GuestIndex guest, Message& message);
  // The drain has no more use for its claim. Unless it was discarded, the copy stands as it did.
  void release();

 private:
  static constexpr uint32_t kBlock = FreeList::kBlockFrames;

  struct Block {
    std::array<FrameId, kBlock> frames{};
    std::bitset<kBlock> for_shares;
    std::bitset<kBlock> for_pages;
    uint32_t count = 0;
    std::optional<FrameId> first;  // Of the frames that keep step with its slots.
  };

  struct Batch {
    wire::Frames frames;
    std::vector<uint32_t> slots;
  };

  bool spare_frames() override { return false; }
  bool give_way() override;
  uint64_t idle_frames() const override;
  bool expendable() const override { return true; }

  // Null unless the slot has a frame.
  Block* block_of(uint32_t slot) const REQUIRES(frames_lock);
  std::optional<FrameId> frame_for(uint32_t slot, Reservation& reservation) REQUIRES(frames_lock);
  void free(uint32_t slot) REQUIRES(frames_lock);
  bool mark(uint32_t slot, std::bitset<kBlock> Block::*use) REQUIRES(frames_lock);
  void put_off(const wire::Map& map, PageNumber block, uint32_t slot, Batch*& batch)
      REQUIRES(frames_lock);
  bool mark_pages(const std::string& slots);
  // Stops at the first for which `visit`, which is called with frames_lock, is false.
  bool each_share(const wire::Claim& claim, absl::FunctionRef<bool(ShareId, uint32_t)> visit);

  Hypervisor& host_;
  FrameStore& store_ = host_.store();
  std::vector<std::unique_ptr<Block>> blocks_ GUARDED_BY(frames_lock);
  FrameId cursor_ GUARDED_BY(frames_lock) = kZeroFrame;
  std::multimap<GuestIndex, Batch> for_disks_ GUARDED_BY(frames_lock);
  std::atomic<size_t> batches_ = 0;  // Of those.
  std::atomic<uint64_t> held_ = 0;
  std::atomic<uint64_t> marked_ = 0;
  uint64_t copy_ = 0;
  size_t untidy_blocks_ = 0;
  bool claimed_ = false;
  bool marking_ = false;
  bool gave_way_ = false;
};

}  // namespace caravan
