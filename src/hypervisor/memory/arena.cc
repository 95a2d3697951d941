#include "hypervisor/memory/arena.h"

#include <fcntl.h>
#include <sys/mman.h>
#if defined(__x86_64__)
#include <emmintrin.h>
#endif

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

void Arena::visit(std::span<const FrameId> frames,
                  absl::FunctionRef<void(size_t, PageView)> see) const {
  constexpr size_t kFramesAhead = 2;
  constexpr size_t kStartBytes = 512;
  constexpr size_t kLineBytes = 64;
  for (size_t i = 0; i < frames.size(); ++i) {
    const PageView later = read(frames[std::min(i + kFramesAhead, frames.size() - 1)]);
    for (size_t at = 0; at < kStartBytes; at += kLineBytes) __builtin_prefetch(&later[at]);
    const PageView next = read(frames[std::min(i + 1, frames.size() - 1)]);
    for (size_t at = kStartBytes; at < kPageBytes; at += kLineBytes)
      __builtin_prefetch(&next[at], /*rw=*/0, /*locality=*/2);
    see(i, read(frames[i]));
  }
}

void Arena::stream_in(std::span<const FrameId> frames, std::span<const std::byte> bytes) const {
  for (size_t i = 0; i < frames.size(); ++i) {
    if (frames[i] == kZeroFrame) continue;
    const PageView from = bytes.subspan(i * kPageBytes).first<kPageBytes>();
#if defined(__x86_64__)
    // These stores pass the cache, so the frame's old bytes are not read first.
    const auto* const words = reinterpret_cast<const __m128i*>(from.data());
    auto* const to = reinterpret_cast<__m128i*>(write(frames[i]).data());
#pragma GCC unroll 4
    for (size_t at = 0; at < kPageBytes / sizeof *to; ++at)
      _mm_stream_si128(to + at, _mm_loadu_si128(words + at));
#else
    copy_page(from, write(frames[i]).data());
#endif
  }
#if defined(__x86_64__)
  _mm_sfence();
#endif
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
