#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bitmap.h"
#include "base/environment.h"
#include "base/mutex.h"
#include "hypervisor/memory/frame_store.h"
#include "hypervisor/memory/frames_memory.h"

namespace caravan {

// Puts huge pages behind absent frames, ahead of the bytes that will fill them.
//
// The first touch of a 4 KiB page costs the kernel more than it costs us to receive, decrypt and
// copy it, and every thread that does so takes the same lock. A huge page is one touch for 512
// frames. This changes no byte and no count, so it may be late, wrong or impossible.
//
// Thread-safe. A huge page may take milliseconds, so call `before_filling` and `prepare_some` with
// no lock.
class HugePages {
 public:
  HugePages(FrameStore& store, Environment& environment);

  // How fast frames are being filled.
  void set_rate(double bytes_per_s);
  // These frames are about to be filled, and so those after them soon will be. If they fill much of
  // a block that nobody foresaw, it gets its huge page now. Gives whether they all have one.
  bool before_filling(std::span<const FrameId> frames);
  bool has_work() const;
  void prepare_some();

 private:
  enum class Page : uint8_t { kUntried, kHuge, kSmall };

  void follow(uint32_t block);
  // Once this returns each block has been tried, by this thread or by another, if it is worth that.
  void prepare(uint32_t first_block, uint32_t end_block);
  void prepare_run(uint32_t first_block, uint32_t end_block, bool by_faults);
  // How many of its frames are present. Empty if it is not worth a huge page.
  std::optional<uint32_t> frames_present(uint32_t block) const;
  Page collapse(uint32_t block);
  // Held while a block gets its huge page, which would fail if a frame were touched meanwhile.
  Mutex& turn_at(uint32_t block) { return turns_[block % turns_.size()]; }

  FrameStore& store_;
  Environment& environment_;
  const HugeFaults faults_;
  std::array<Mutex, 1024> turns_;
  // The kernel, or the file that the arena is in, may have no huge pages.
  std::atomic<bool> supported_ = true;
  // By block, which is the frames of one huge page.
  std::vector<std::atomic<Page>> pages_;  // Each changes with its turn.
  std::vector<std::atomic<bool>> followed_;
  mutable Mutex mutex_;                            // No other lock is taken while it is held.
  std::vector<uint8_t> asked_ GUARDED_BY(mutex_);  // It is wanted, or has been.
  Bitmap wanted_ GUARDED_BY(mutex_);
  uint32_t cursor_ GUARDED_BY(mutex_) = 0;
  double bytes_per_s_ GUARDED_BY(mutex_) = 0;
};

}  // namespace caravan
