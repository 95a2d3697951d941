#include "hypervisor/memory/free_list.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"

namespace caravan {

FreeList::FreeList(const Arena& arena)
    : arena_(arena),
      warm_(arena.capacity() + 1),
      cold_(Bitmap::full(arena.capacity() + 1)),
      whole_blocks_(Bitmap::full(arena.capacity() / kBlockFrames + 1)) {
  cold_.erase(raw(kZeroFrame));
  if (DiskSpace::needed_by(arena)) disk_.emplace(arena);
}

uint32_t FreeList::obtainable() const {
  if (!disk_) return size();
  const uint64_t in_use = arena_.capacity() - size();
  return std::min<uint64_t>(size(), std::max(disk_->most_frames(), in_use) - in_use);
}

std::optional<FreeList::Frame> FreeList::take() {
  const bool cold = warm_.empty();
  uint32_t& cursor = cold ? cold_cursor_ : warm_cursor_;
  const std::optional<uint32_t> frame = cold ? take_cold() : warm_.take(cursor);
  CHECK(frame.has_value());
  if (disk_ && !disk_->allocate(*frame / kBlockFrames)) {
    give_back_to_disk(*frame, *frame + 1);  // The block may have got part of its space.
    return std::nullopt;
  }
  cursor = *frame;
  least_warm_ = std::min(least_warm_, warm_.count());
  return Frame{FrameId{*frame}, cold && !disk_};
}

std::optional<uint32_t> FreeList::take_cold() {
  while (!disk_) {
    if (const auto next = cold_.next(block_cursor_); next && *next < block_end_) {
      block_cursor_ = *next + 1;
      return cold_.take(*next);
    }
    const std::optional<uint32_t> block = whole_blocks_.take(0);
    if (!block) break;
    if (!all_cold(*block)) continue;
    block_cursor_ = *block * kBlockFrames;
    block_end_ = block_cursor_ + kBlockFrames;
  }
  return cold_.take(cold_cursor_);
}

bool FreeList::all_cold(uint32_t block) const {
  const uint32_t end = std::min((block + 1) * kBlockFrames, cold_.size());
  for (uint32_t frame = std::max(block * kBlockFrames, 1U); frame < end; ++frame) {
    if (!cold_.contains(frame)) return false;
  }
  return true;
}

void FreeList::remove(FrameId frame) { CHECK(warm_.erase(raw(frame)) || cold_.erase(raw(frame))); }

void FreeList::assume_all_warm() {
  CHECK(warm_.empty());
  std::swap(warm_, cold_);
}

void FreeList::assume_warm(uint32_t first, uint32_t end) {
  for (uint32_t frame = first; frame < end; ++frame) {
    if (cold_.erase(frame)) warm_.insert(frame);
  }
}

void FreeList::age() {
  surplus_ = std::min(least_warm_, warm_.count());
  least_warm_ = warm_.count();
}

bool FreeList::trim_some() {
  // A system call costs about as much as giving back this many frames.
  constexpr uint32_t kCallCost = 16;
  constexpr uint32_t kSliceFrames = 512;

  for (uint32_t spent = 0; surplus_ > 0 && spent < kSliceFrames;) {
    const std::optional<uint32_t> first = warm_.take(trim_cursor_);
    if (!first) break;
    uint32_t end = *first + 1;
    while (end % kBlockFrames != 0 && end < warm_.size() && warm_.erase(end)) ++end;

    const uint32_t run = end - *first;
    disk_ ? give_back_to_disk(*first, end) : give_back(*first, end);
    trim_cursor_ = end;
    surplus_ -= std::min(surplus_, run);
    spent += run + kCallCost;
  }
  least_warm_ = std::min(least_warm_, warm_.count());
  return surplus_ > 0 && !warm_.empty();
}

void FreeList::give_back(uint32_t first, uint32_t end) {
  const int file = arena_.frames_file().fd();
  const auto from = static_cast<off_t>(first * kPageBytes);
  const auto to = static_cast<off_t>(end * kPageBytes);
  CHECK(::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, from, to - from) == 0);
  // The kernel cannot split a huge page while it is busy, and then keeps all of it without a word.
  const off_t data = ::lseek(file, from, SEEK_DATA);
  const bool kept = data >= 0 && data < to;
  for (uint32_t frame = first; frame < end; ++frame) (kept ? warm_ : cold_).insert(frame);
  cold_cursor_ = std::min(cold_cursor_, first);
  if (all_cold(first / kBlockFrames)) whole_blocks_.insert(first / kBlockFrames);
}

// They keep their bytes until their whole block is cold.
void FreeList::give_back_to_disk(uint32_t first, uint32_t end) {
  for (uint32_t frame = first; frame < end; ++frame) cold_.insert(frame);
  cold_cursor_ = std::min(cold_cursor_, first);
  if (all_cold(first / kBlockFrames)) disk_->release(first / kBlockFrames);
}

}  // namespace caravan
