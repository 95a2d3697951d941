#include "hypervisor/memory/arena.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

namespace caravan {

Result<Arena> Arena::map(Fd frames, Fd ledger) {
  ASSIGN_OR_RETURN(SharedFile frames_file, SharedFile::map(std::move(frames)));
  ASSIGN_OR_RETURN(SharedFile ledger_file, SharedFile::map(std::move(ledger)));
  Arena arena(std::move(frames_file), std::move(ledger_file));
  if (arena.ledger_.size() < flags_bytes(arena.capacity())) {
    return invalid("the ledger is too short for an arena of {} frames", arena.capacity());
  }
  return arena;
}

void Arena::copy_in(std::span<const FrameId> frames, std::span<const std::byte> bytes) const {
  constexpr size_t kWorthOneCall = 4;
  for (size_t first = 0, end = 1; first < frames.size(); first = end++) {
    if (frames[first] == kZeroFrame) continue;
    while (end < frames.size() && raw(frames[end]) == raw(frames[end - 1]) + 1) ++end;
    std::byte* const to = write(frames[first]).data();
    const size_t size = (end - first) * kPageBytes;
    // One system call is cheaper than a page fault for each frame of a run.
    if (end - first >= kWorthOneCall) ::madvise(to, size, MADV_POPULATE_WRITE);
    std::memcpy(to, &bytes[first * kPageBytes], size);
  }
}

void Arena::hollow_out(FrameId frame) const {
  ::fallocate(frames_.fd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(raw(frame) * kPageBytes), kPageBytes);
}

}  // namespace caravan
