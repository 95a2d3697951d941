#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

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
  // a block that nobody foresaw, it gets its huge page now.
  void before_filling(std::span<const FrameId> frames);
  bool has_work() const;
  void prepare_some();

 private:
  void follow(uint32_t block) REQUIRES(mutex_);
  // It releases the lock.
  void prepare(uint32_t block, std::unique_lock<std::mutex>& lock) REQUIRES(mutex_);
  // How many of its frames are present. Empty if it is not worth a huge page.
  std::optional<uint32_t> frames_present(uint32_t block) const;
  // False if the kernel, or the file that the arena is in, has no huge pages.
  bool make_huge(uint32_t block, bool untouched) const;
  // Held while a block gets its huge page, which would fail if a frame were touched meanwhile.
  Mutex& turn_at(uint32_t block) { return turns_[block % turns_.size()]; }

  FrameStore& store_;
  Environment& environment_;
  const HugeFaults faults_;
  std::array<Mutex, 1024> turns_;
  mutable Mutex mutex_;  // No other lock is taken while it is held.
  // By block, which is the frames of one huge page.
  Bitmap followed_ GUARDED_BY(mutex_);
  Bitmap wanted_ GUARDED_BY(mutex_);
  Bitmap prepared_ GUARDED_BY(mutex_);
  uint32_t cursor_ GUARDED_BY(mutex_) = 0;
  double bytes_per_s_ GUARDED_BY(mutex_) = 0;
  Duration page_time_ GUARDED_BY(mutex_){};  // How long a huge page has lately taken.
  bool supported_ GUARDED_BY(mutex_) = true;
};

}  // namespace caravan
