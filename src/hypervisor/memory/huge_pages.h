#pragma once

#include <cstdint>
#include <span>

#include "base/bitmap.h"
#include "base/environment.h"
#include "hypervisor/memory/frame_store.h"

namespace caravan {

// Puts huge pages behind absent frames, just ahead of the bytes that will fill them.
//
// The first touch of a 4 KiB page costs the kernel more than it costs us to receive, decrypt and
// copy it, and every thread that does so takes the same lock. A huge page is one touch for 512
// frames. This changes no byte and no count, so it may be late, wrong or impossible.
class HugePages {
 public:
  HugePages(FrameStore& store, Environment& environment);

  // These frames have been filled, and so those after them soon will be. Returns whether
  // `prepare_some` has work.
  bool follow(std::span<const FrameId> frames, double bytes_per_s);
  // Releases the lock, so several threads may be at it. Returns whether there may be more.
  bool prepare_some();

 private:
  bool all_absent(uint32_t block) const;

  FrameStore& store_;
  Environment& environment_;
  // By block, which is the frames of one huge page.
  Bitmap followed_;
  Bitmap wanted_;
  Bitmap prepared_;
  uint32_t cursor_ = 0;
  bool supported_ = true;
};

}  // namespace caravan
