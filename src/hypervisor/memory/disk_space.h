#pragma once

#include <cstdint>

#include "base/bitmap.h"
#include "hypervisor/memory/arena.h"

namespace caravan {

// The disk space behind an arena that is kept in a file.
//
// To write to a hole in a mapped file on a full file system is to die of SIGBUS, for the agent and
// for guests alike. So a frame has its space before it is handed out, which can fail in peace.
// Space comes and goes in blocks of a huge page: the kernel caches a file in pieces of up to that
// size, and wants space for a whole piece when any of it is written.
class DiskSpace {
 public:
  static bool needed_by(const Arena& arena);

  explicit DiskSpace(const Arena& arena)
      : file_(arena.frames_file()), allocated_(file_.size() / kHugePageBytes + 1) {}

  // False if the file system has no room for it.
  [[nodiscard]] bool allocate(uint32_t block);
  void release(uint32_t block);
  // How many frames the file could come to hold.
  uint64_t most_frames() const;

 private:
  int fallocate(int mode, uint32_t block) const;

  const SharedFile& file_;
  Bitmap allocated_;  // The blocks that are known to be.
};

}  // namespace caravan
