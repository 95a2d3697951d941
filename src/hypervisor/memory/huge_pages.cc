#include "hypervisor/memory/huge_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

namespace caravan {
namespace {

constexpr uint32_t kBlockFrames = FreeList::kBlockFrames;

// Returns false if the kernel, or the file that the arena is in, has no huge pages.
bool collapse(std::byte* start, size_t blocks) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1.
  // It passes over a block that has no page at all.
  for (size_t block = 0; block < blocks; ++block)
    ::madvise(start + block * kHugePageBytes, kPageBytes, MADV_POPULATE_READ);
  return ::madvise(start, blocks * kHugePageBytes, kCollapse) == 0 || errno != EINVAL;
}

}  // namespace

HugePages::HugePages(FrameStore& store, Environment& environment)
    : store_(store),
      environment_(environment),
      followed_(store.capacity() / kBlockFrames + 1),
      wanted_(followed_.size()),
      prepared_(followed_.size()) {}

bool HugePages::follow(std::span<const FrameId> frames, double bytes_per_s) {
  constexpr double kLookaheadS = 0.5;
  const auto lookahead =
      static_cast<uint32_t>(std::clamp(bytes_per_s * kLookaheadS / kHugePageBytes, 32.0, 2048.0));
  for (const FrameId frame : frames) {
    const uint32_t block = raw(frame) / kBlockFrames;
    if (!supported_ || frame == kZeroFrame || !followed_.insert(block)) continue;
    wanted_.erase(block);
    // If it was not prepared, it is too late for that: the filling is here now.
    if (prepared_.insert(block)) cursor_ = block;
    // The last block is not whole.
    for (uint32_t next = block + 1; next <= block + lookahead && next + 1 < wanted_.size();
         ++next) {
      if (!prepared_.contains(next)) wanted_.insert(next);
    }
  }
  return supported_ && !wanted_.empty();
}

bool HugePages::prepare_some() {
  constexpr uint32_t kMostBlocks = 4;
  const std::optional<uint32_t> first = supported_ ? wanted_.next(cursor_) : std::nullopt;
  if (!first) return supported_ && std::exchange(cursor_, 0) != 0;
  uint32_t end = *first;
  while (end < *first + kMostBlocks && wanted_.erase(end) && all_absent(end) &&
         prepared_.insert(end))
    ++end;
  if (end == *first) return true;

  std::byte* const start = store_.arena().write(FrameId{*first * kBlockFrames}).data();
  bool supported = false;
  environment_.unlocked([&] { supported = collapse(start, end - *first); });
  supported_ &= supported;
  // Any that were freed meanwhile may have been given back, and now have memory again.
  const FramesLocked locked(store_);
  store_.free_list().assume_warm(*first * kBlockFrames, end * kBlockFrames);
  return true;
}

bool HugePages::all_absent(uint32_t block) const {
  const FramesLocked locked(store_);
  for (uint32_t number = block * kBlockFrames; number < (block + 1) * kBlockFrames; ++number) {
    const FrameId frame{number};
    if (!store_.in_use(frame) || !store_.arena().absent(frame)) return false;
  }
  return true;
}

}  // namespace caravan
