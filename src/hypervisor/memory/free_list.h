#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bitmap.h"
#include "base/ids.h"
#include "hypervisor/memory/arena.h"
#include "hypervisor/memory/disk_space.h"

namespace caravan {

// The frames of an arena that are not in use, and the return of their memory to the system.
//
// A free frame is *warm* while it still has memory behind it, and *cold* once that has been given
// back. A *block* is the frames that one page table of the kernel's maps, or one huge page.
//
// Frames that are taken in bulk come in runs anyway. For those, warm frames go out first, since
// they are cheaper to write, and then whole blocks, since memory goes back a run at a time. Frames
// that guests take one by one would be interleaved, and each guest's process would need a page
// table for every block. So each guest takes those from an Extent of its own.
class FreeList {
 public:
  struct Frame {
    FrameId id;
    bool zeroed;  // A warm frame still holds what its last user left there.
  };

  // What is left of the block that one taker is using up. It reserves nothing: others come to the
  // block only for its warm frames, or when no whole block is free.
  struct Extent {
    bool contains(uint32_t frame) const { return next <= frame && frame < end; }

    uint32_t next = 0;
    uint32_t end = 0;
  };

  static constexpr uint32_t kBlockFrames = kHugePageBytes / kPageBytes;

  // Every frame starts cold.
  explicit FreeList(const Arena& arena);

  uint32_t size() const { return warm_.count() + cold_.count() + cooling_.end - cooling_.next; }
  bool contains(FrameId frame) const {
    return warm_.contains(raw(frame)) || cold_.contains(raw(frame)) ||
           cooling_.contains(raw(frame));
  }

  // How many of them can be had, which is fewer if the arena is in a file on a disk too small.
  uint32_t obtainable() const;

  // It must not be empty. Fails only if that disk is full.
  std::optional<Frame> take(Extent* own = nullptr);
  // The same for up to `most` neighbours, which is many times quicker than one by one.
  std::optional<Extent> take_run(uint32_t most);
  void put(FrameId frame);
  void remove(FrameId frame);
  // The first frame of a block that is wholly free, from this frame on.
  std::optional<FrameId> next_whole_block(FrameId from) const;
  // From now on a warm frame is hollowed out as it is taken, which unmaps it from every process.
  // That is for hosts where one may keep a mapping of a frame that is no longer its own.
  void unmap_before_reuse() { unmap_before_reuse_ = true; }
  // Of an arena that has been used before, nothing is known to be zero.
  void assume_all_warm();
  // The same of the frames from `first` up to `end`.
  void assume_warm(uint32_t first, uint32_t end);

  // Marks the warm frames that nobody has needed since the last call as surplus.
  void age();
  // Gives a slice of the surplus back to the system. Returns whether there is more. The system
  // calls are made through `unlocked`, which may let other threads use the list meanwhile, though
  // not trim it. Only one that takes a frame which is just being given back waits for them.
  using Unlocked = absl::FunctionRef<void(absl::FunctionRef<void()>)>;
  bool trim_some(Unlocked unlocked);
  bool trim_some() {
    return trim_some([](absl::FunctionRef<void()> work) { work(); });
  }

 private:
  enum class Punch { kUnderWay, kDone, kRefused };

  std::optional<uint32_t> next_warm();
  std::optional<uint32_t> next_in(Extent& extent, bool gaps_first);
  std::optional<uint32_t> choose_block(bool gaps_first);
  bool back(uint32_t block);
  Extent frames_of(uint32_t block) const;
  void count(uint32_t block, int change);
  bool all_cold(uint32_t block) const;
  uint32_t take_warm_after(uint32_t frame);  // Gives the end of that run.
  Punch punch(uint32_t first, uint32_t end) const;
  void put_back(uint32_t first, uint32_t end, Punch punched);
  void finish_cooling();
  void give_back_to_disk(uint32_t first, uint32_t end);

  const Arena& arena_;
  std::optional<DiskSpace> disk_;
  Bitmap warm_;
  Bitmap cold_;
  Extent cooling_;  // These are in neither, while their memory is being given back.
  std::atomic<Punch> cooled_ = Punch::kDone;
  bool cooling_touched_ = false;       // They may have been given memory again.
  std::vector<uint16_t> free_frames_;  // By block.
  Bitmap whole_blocks_;                // All of their frames are free.
  Bitmap gapped_blocks_;               // Some are.
  Extent common_;                      // For those who have none of their own.
  // Searches go on from where they stopped, so that neighbours in time are neighbours in
  // memory, and a guest's frames can be given back in long runs.
  uint32_t warm_cursor_ = 0;
  uint32_t gap_cursor_ = 0;
  uint32_t trim_cursor_ = 0;
  uint32_t least_warm_ = 0;
  uint32_t surplus_ = 0;
  bool unmap_before_reuse_ = false;
};

}  // namespace caravan
