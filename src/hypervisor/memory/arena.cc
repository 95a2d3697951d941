#include "hypervisor/memory/arena.h"

#include <sys/mman.h>

#include <cstring>
#include <emmintrin.h>
#include "base/probe.h"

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
    if (XS(NT, 0)) {
      for (size_t at = 0; at < size; at += 16)
        _mm_stream_si128(reinterpret_cast<__m128i*>(to + at), _mm_loadu_si128(reinterpret_cast<const __m128i*>(&bytes[first * kPageBytes + at])));
      _mm_sfence();
    } else
    std::memcpy(to, &bytes[first * kPageBytes], size);
  }
}

}  // namespace caravan
