#pragma once

#include <cstdint>
#include <optional>

#include "base/bitmap.h"
#include "base/ids.h"
#include "hypervisor/memory/arena.h"
#include "hypervisor/memory/disk_space.h"

namespace caravan {

// The frames of an arena that are not in use, and the return of their memory to the system.
//
// A free frame is *warm* while it still has memory behind it, and *cold* once that has been given
// back. Warm frames go out first: they are cheaper to write, and it means that the arena grows
// only when every frame that it has is in use. Of the cold ones, whole blocks go out first: memory
// goes back a run at a time, so a group that filled the gaps between others would give it back
// slowly.
class FreeList {
 public:
  struct Frame {
    FrameId id;
    bool zeroed;  // A warm frame still holds what its last user left there.
  };

  static constexpr uint32_t kBlockFrames = kHugePageBytes / kPageBytes;

  // Every frame starts cold.
  explicit FreeList(const Arena& arena);

  uint32_t size() const { return warm_.count() + cold_.count(); }
  bool contains(FrameId frame) const {
    return warm_.contains(raw(frame)) || cold_.contains(raw(frame));
  }

  // How many of them can be had, which is fewer if the arena is in a file on a disk too small.
  uint32_t obtainable() const;

  // It must not be empty. Fails only if that disk is full.
  std::optional<Frame> take();
  void put(FrameId frame) { warm_.insert(raw(frame)); }
  void remove(FrameId frame);
  // Of an arena that has been used before, nothing is known to be zero.
  void assume_all_warm();
  // The same of the frames from `first` up to `end`.
  void assume_warm(uint32_t first, uint32_t end);

  // Marks the warm frames that nobody has needed since the last call as surplus.
  void age();
  // Gives a slice of the surplus back to the system. Returns whether there is more.
  bool trim_some();

 private:
  std::optional<uint32_t> take_cold();
  bool all_cold(uint32_t block) const;
  void give_back(uint32_t first, uint32_t end);
  void give_back_to_disk(uint32_t first, uint32_t end);

  const Arena& arena_;
  std::optional<DiskSpace> disk_;
  Bitmap warm_;
  Bitmap cold_;
  Bitmap whole_blocks_;        // Those that were all cold when last seen. A disk does not use it.
  uint32_t block_cursor_ = 0;  // What is left of the one that is being given out.
  uint32_t block_end_ = 0;
  // Searches go on from where they stopped, so that neighbours in time are neighbours in
  // memory, and a guest's frames can be given back in long runs.
  uint32_t warm_cursor_ = 0;
  uint32_t cold_cursor_ = 0;
  uint32_t trim_cursor_ = 0;
  uint32_t least_warm_ = 0;
  uint32_t surplus_ = 0;
};

}  // namespace caravan
