#include "hypervisor/memory/disk_space.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "hypervisor/memory/frames_memory.h"

namespace caravan {

bool DiskSpace::needed_by(const Arena& arena) {
  return kind_of_frames_file(arena.frames_file().fd()) == FramesFile::kStoreFile;
}

bool DiskSpace::allocate(uint32_t block) {
  if (!allocated_.contains(block) && fallocate(0, block) != 0) return false;
  allocated_.insert(block);
  return true;
}

// This can fail on a full file system too, and the block then keeps its space until the next time.
void DiskSpace::release(uint32_t block) {
  allocated_.erase(block);
  fallocate(FALLOC_FL_PUNCH_HOLE, block);
}

int DiskSpace::fallocate(int mode, uint32_t block) const {
  const size_t start = block * kHugePageBytes;
  return ::fallocate(file_.fd(), mode | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(start),
                     static_cast<off_t>(std::min(kHugePageBytes, file_.size() - start)));
}

uint64_t DiskSpace::most_frames() const {
  struct statvfs disk {};
  struct stat file {};
  // One that does not tell, or that has no size, is taken to have room.
  if (::fstatvfs(file_.fd(), &disk) != 0 || disk.f_blocks == 0 || ::fstat(file_.fd(), &file) != 0)
    return UINT32_MAX;
  const uint64_t bytes = disk.f_bavail * disk.f_frsize + file.st_blocks * S_BLKSIZE;
  if (bytes >= file_.size()) return UINT32_MAX;
  const uint64_t frames = bytes / kHugePageBytes * (kHugePageBytes / kPageBytes);
  return frames - std::min<uint64_t>(frames, 1);  // The zero frame has its place as well.
}

}  // namespace caravan
