#include "base/probe.h"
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
      followed_((store.capacity() + 1) / kBlockFrames),
      wanted_(followed_),
      prepared_(followed_) {}

void HugePages::set_rate(double bytes_per_s) {
  const MutexLock lock(mutex_);
  bytes_per_s_ = bytes_per_s;
}

void HugePages::before_filling(std::span<const FrameId> frames) {
  // Only a fast link has so many in a message. A slow one's single stream had better not wait.
  constexpr ptrdiff_t kMuch = 40;
  // A message that runs on into the next block is followed by others that fill it.
  const bool dense =
      std::ssize(frames) >= kMuch && raw(frames.back()) - raw(frames.front()) < 2 * frames.size();
  MutexLock lock(mutex_);
  for (auto next = frames.begin(); supported_ && next != frames.end();) {
    const auto first = next;
    const uint32_t block = raw(*first) / kBlockFrames;
    next = std::find_if(first, frames.end(),
                        [&](FrameId frame) { return raw(frame) / kBlockFrames != block; });
    if (*first == kZeroFrame || block >= followed_.size()) continue;
    if (followed_.insert(block)) follow(block);
    if (dense || next - first >= kMuch) prepare(block, lock);
    lock.unlock();
    { const MutexLock wait(turn_at(block)); }
    lock.lock();
  }
}

// A page that was cleared only just before is still in the cache when it is filled. But one takes
// from 0.1 to 5 ms, so the slower they come, the more are under way.
void HugePages::follow(uint32_t block) {
  constexpr double kMargin = 8;
  const auto lookahead = static_cast<uint32_t>(
      std::clamp(bytes_per_s_ * (XS(FAR, 0) ? 0.5 : kMargin * to_seconds(page_time_)) / kHugePageBytes, 8.0, 2048.0));
  if (!prepared_.contains(block)) cursor_ = block;  // The filling is here now.
  for (uint32_t next = block + 1; next <= block + lookahead && next < wanted_.size(); ++next) {
    if (!prepared_.contains(next)) wanted_.insert(next);
  }
}

bool HugePages::has_work() const {
  const MutexLock lock(mutex_);
  return supported_ && !wanted_.empty();
}

void HugePages::prepare_some() {
  constexpr int kMostBlocks = 8;
  MutexLock lock(mutex_);
  for (int done = 0; done < kMostBlocks && supported_ && !wanted_.empty(); ++done)
    prepare(*wanted_.take(cursor_), lock);
}

void HugePages::prepare(uint32_t block, std::unique_lock<std::mutex>& lock) {
  if (!prepared_.insert(block)) return;
  wanted_.erase(block);
  lock.unlock();
  const uint32_t first = block * kBlockFrames;
  const std::optional<uint32_t> present = frames_present(block);
  bool supported = true;
  const Instant began = environment_.now();
  if (present) {
    environment_.preemptible([&] {
      const MutexLock turn(turn_at(block));
      supported = make_huge(block, /*untouched=*/*present == 0);
    });
    // Any that were freed meanwhile may have been given back, and now have memory again.
    const FramesLocked locked(store_);
    store_.free_list().assume_warm(first, first + kBlockFrames);
  }
  lock.lock();
  supported_ &= supported;
  if (present) page_time_ += (environment_.now() - began - page_time_) / 16;
  if (!present) prepared_.erase(block);  // Its frames may have yet to be taken.
}

bool HugePages::make_huge(uint32_t block, bool untouched) const {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1.
  if (faults_.work() && untouched) {
    faults_.touch(block);
    return true;
  }
  std::byte* const start = store_.arena().write(FrameId{block * kBlockFrames}).data();
  // It passes over a block that has no page at all.
  ::madvise(start, kPageBytes, MADV_POPULATE_READ);
  return ::madvise(start, kHugePageBytes, kCollapse) == 0 || errno != EINVAL || faults_.work();
}

// A few of its frames may have been fetched early. Those are copied, and their users wait for that.
std::optional<uint32_t> HugePages::frames_present(uint32_t block) const {
  uint32_t present = 0;
  const FramesLocked locked(store_);
  for (uint32_t number = block * kBlockFrames; number < (block + 1) * kBlockFrames; ++number) {
    const FrameId frame{number};
    if (!store_.in_use(frame)) return std::nullopt;
    if (!store_.arena().absent(frame) && ++present > kBlockFrames / 2) return std::nullopt;
  }
  return present;
}

}  // namespace caravan
