#include "hypervisor/memory/huge_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

namespace caravan {
namespace {

constexpr uint32_t kBlockFrames = FreeList::kBlockFrames;

}  // namespace

// The last block is left out if it is not whole.
HugePages::HugePages(FrameStore& store, Environment& environment)
    : store_(store),
      environment_(environment),
      faults_(store.arena().frames_file()),
      pages_((store.capacity() + 1) / kBlockFrames),
      followed_(pages_.size()),
      asked_(pages_.size()),
      wanted_(pages_.size()) {}

void HugePages::set_rate(double bytes_per_s) {
  const MutexLock lock(mutex_);
  bytes_per_s_ = bytes_per_s;
}

bool HugePages::before_filling(std::span<const FrameId> frames) {
  // Only a fast link has so many in a message. A slow one's single stream had better not wait.
  constexpr ptrdiff_t kMuch = 40;
  // A message that runs on into the next block is followed by others that fill it.
  const bool dense =
      std::ssize(frames) >= kMuch && raw(frames.back()) - raw(frames.front()) < 2 * frames.size();
  bool all_huge = !frames.empty();
  for (auto next = frames.begin(); next != frames.end();) {
    const auto first = next;
    const uint32_t block = raw(*first) / kBlockFrames;
    next = std::find_if(first, frames.end(),
                        [&](FrameId frame) { return raw(frame) / kBlockFrames != block; });
    if (*first == kZeroFrame) continue;
    if (!supported_ || block >= pages_.size()) return false;
    if (!followed_[block] && !followed_[block].exchange(true)) follow(block);
    if (pages_[block] == Page::kUntried && (dense || next - first >= kMuch))
      prepare(block, block + 1);
    if (pages_[block] == Page::kUntried) const MutexLock wait(turn_at(block));
    all_huge &= pages_[block] == Page::kHuge;
  }
  return all_huge;
}

// Guests' tables are built side by side, so their frames are interleaved, and the first of them to
// be filled runs through the arena several times as fast as its bytes come.
void HugePages::follow(uint32_t block) {
  constexpr Duration kAhead = 500ms;
  const MutexLock lock(mutex_);
  const auto lookahead = static_cast<uint32_t>(
      std::clamp(bytes_per_s_ * to_seconds(kAhead) / kHugePageBytes, 8.0, 2048.0));
  if (pages_[block] == Page::kUntried) cursor_ = block;  // The filling is here now.
  for (uint32_t next = block + 1; next <= block + lookahead && next < wanted_.size(); ++next) {
    if (!std::exchange(asked_[next], true)) wanted_.insert(next);
  }
}

bool HugePages::has_work() const {
  const MutexLock lock(mutex_);
  return supported_ && !wanted_.empty();
}

void HugePages::prepare_some() {
  constexpr uint32_t kMostBlocks = 8;
  MutexLock lock(mutex_);
  const std::optional<uint32_t> first = wanted_.take(cursor_);
  if (!first) return;
  uint32_t end = *first + 1;
  while (end - *first < kMostBlocks && end < wanted_.size() && wanted_.erase(end)) ++end;
  lock.unlock();
  prepare(*first, end);
}

void HugePages::prepare(uint32_t first_block, uint32_t end_block) {
  uint32_t untouched = first_block;  // From here up to `block`.
  for (uint32_t block = first_block; block < end_block && supported_; ++block) {
    const bool tried = pages_[block] != Page::kUntried;
    const std::optional<uint32_t> present = tried ? std::nullopt : frames_present(block);
    if (present == 0 && faults_.work()) continue;
    prepare_run(std::exchange(untouched, block + 1), block, /*by_faults=*/true);
    if (present) {
      prepare_run(block, block + 1, /*by_faults=*/false);
    } else if (!tried) {  // Its frames may have yet to be taken.
      const MutexLock lock(mutex_);
      asked_[block] = false;
    }
  }
  if (supported_) prepare_run(untouched, end_block, /*by_faults=*/true);
}

void HugePages::prepare_run(uint32_t first_block, uint32_t end_block, bool by_faults) {
  if (first_block == end_block) return;
  // MADV_POPULATE_READ would keep every other thread's advice waiting while a page is cleared.
  const auto each_block = [&](const volatile std::byte* advised) {
    for (uint32_t block = first_block; block < end_block; ++block) {
      const MutexLock turn(turn_at(block));
      if (pages_[block] != Page::kUntried) continue;
      if (by_faults) {
        [[maybe_unused]] const std::byte first = advised[(block - first_block) * kHugePageBytes];
      }
      pages_[block] = by_faults ? Page::kHuge : collapse(block);
    }
  };
  environment_.preemptible([&] {
    by_faults ? faults_.advise(first_block, end_block - first_block, each_block)
              : each_block(nullptr);
  });
  // Any that were freed meanwhile may have been given back, and now have memory again.
  const FramesLocked locked(store_);
  store_.free_list().assume_warm(first_block * kBlockFrames, end_block * kBlockFrames);
}

HugePages::Page HugePages::collapse(uint32_t block) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1.
  std::byte* const start = store_.arena().write(FrameId{block * kBlockFrames}).data();
  // It passes over a block that has no page at all.
  ::madvise(start, kPageBytes, MADV_POPULATE_READ);
  if (::madvise(start, kHugePageBytes, kCollapse) == 0) return Page::kHuge;
  if (errno == EINVAL && !faults_.work()) supported_ = false;
  return Page::kSmall;
}

// A few of its frames may have been fetched early. Those are copied, and their users wait for that.
std::optional<uint32_t> HugePages::frames_present(uint32_t block) const {
  uint32_t present = 0;
  for (uint32_t number = block * kBlockFrames; number < (block + 1) * kBlockFrames; ++number) {
    const FrameId frame{number};
    if (store_.references(frame) == 0) {
      const FramesLocked locked(store_);
      if (!store_.in_use(frame)) return std::nullopt;
    }
    if (!store_.arena().absent(frame) && ++present > kBlockFrames / 2) return std::nullopt;
  }
  return present;
}

}  // namespace caravan
