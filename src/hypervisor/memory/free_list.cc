#include "hypervisor/memory/free_list.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace caravan {

FreeList::FreeList(const Arena& arena)
    : arena_(arena),
      warm_(arena.capacity() + 1),
      cold_(Bitmap::full(arena.capacity() + 1)),
      whole_blocks_(Bitmap::full(arena.capacity() / kBlockFrames + 1)),
      gapped_blocks_(whole_blocks_.size()) {
  cold_.erase(raw(kZeroFrame));
  for (uint32_t block = 0; block < whole_blocks_.size(); ++block) {
    const Extent frames = frames_of(block);
    free_frames_.push_back(frames.end - frames.next);
  }
  if (DiskSpace::needed_by(arena)) disk_.emplace(arena);
}

uint32_t FreeList::obtainable() const {
  if (!disk_) return size();
  const uint64_t in_use = arena_.capacity() - size();
  return std::min<uint64_t>(size(), std::max(disk_->most_frames(), in_use) - in_use);
}

std::optional<FreeList::Frame> FreeList::take(Extent* own) {
  CHECK(size() > 0);
  std::optional<uint32_t> frame = own == nullptr ? next_warm() : std::nullopt;
  // On a disk, a gap has its space already.
  if (!frame) frame = own == nullptr ? next_in(common_, disk_.has_value()) : next_in(*own, false);
  if (!frame) return std::nullopt;
  if (cooling_.contains(*frame)) finish_cooling();
  // Its neighbours would be next, and one call does for them all.
  if (unmap_before_reuse_ && warm_.erase(*frame)) {
    const uint32_t end = take_warm_after(*frame);
    put_back(*frame, end, punch(*frame, end));
  }
  const bool zeroed = cold_.contains(*frame) && !disk_;
  remove(FrameId{*frame});
  least_warm_ = std::min(least_warm_, warm_.count());
  return Frame{FrameId{*frame}, zeroed};
}

std::optional<FreeList::Extent> FreeList::take_run(uint32_t most) {
  const std::optional<Frame> first = take();
  if (!first) return std::nullopt;
  Extent run{raw(first->id), raw(first->id) + 1};
  const uint32_t block = run.next / kBlockFrames;
  const uint32_t limit = std::min(frames_of(block).end, run.next + most);
  Bitmap& alike = first->zeroed || unmap_before_reuse_ ? cold_ : warm_;
  while (run.end < limit && alike.erase(run.end)) ++run.end;
  count(block, 1 - static_cast<int>(run.end - run.next));
  least_warm_ = std::min(least_warm_, warm_.count());
  return run;
}

std::optional<uint32_t> FreeList::next_warm() {
  std::optional<uint32_t> frame = warm_.next(warm_cursor_);
  if (!frame) frame = warm_.next(0);
  if (!frame || !back(*frame / kBlockFrames)) return std::nullopt;
  return warm_cursor_ = *frame;
}

std::optional<uint32_t> FreeList::next_in(Extent& extent, bool gaps_first) {
  while (true) {
    while (extent.next < extent.end && !contains(FrameId{extent.next})) ++extent.next;
    if (extent.next < extent.end && back(extent.next / kBlockFrames)) return extent.next++;
    const std::optional<uint32_t> block = choose_block(gaps_first);
    if (!block) return std::nullopt;
    extent = frames_of(*block);
  }
}

// Blocks with gaps go round, so that takers who come one after another get different ones.
std::optional<uint32_t> FreeList::choose_block(bool gaps_first) {
  std::optional<uint32_t> whole = whole_blocks_.next(0);
  if (cooling_.end > 0 && whole == cooling_.next / kBlockFrames)
    whole = whole_blocks_.next(*whole + 1).value_or(*whole);
  std::optional<uint32_t> gapped = gapped_blocks_.next(gap_cursor_);
  if (!gapped) gapped = gapped_blocks_.next(0);
  if (whole && !(gaps_first && gapped) && back(*whole)) return whole;
  if (gapped) gap_cursor_ = *gapped + 1;
  if (gapped && back(*gapped)) return gapped;
  // The disk is full, but a block keeps its space for as long as it has a warm frame.
  for (uint32_t from = 0; from < warm_.size();) {
    const std::optional<uint32_t> frame = warm_.next(from);
    if (!frame) break;
    if (back(*frame / kBlockFrames)) return *frame / kBlockFrames;
    from = frames_of(*frame / kBlockFrames).end;
  }
  return std::nullopt;
}

// The first block has the zero frame in it.
std::optional<FrameId> FreeList::next_whole_block(FrameId from) const {
  const auto block =
      whole_blocks_.next(std::max(1U, (raw(from) + kBlockFrames - 1) / kBlockFrames));
  return block ? std::optional(FrameId{*block * kBlockFrames}) : std::nullopt;
}

// Sees that a block has its space on the disk, if there is one.
bool FreeList::back(uint32_t block) {
  if (!disk_ || disk_->allocate(block)) return true;
  if (whole_blocks_.contains(block)) {  // It may have got part of its space.
    const Extent frames = frames_of(block);
    for (uint32_t frame = frames.next; frame < frames.end; ++frame) warm_.erase(frame);
    give_back_to_disk(frames.next, frames.end);
  }
  return false;
}

FreeList::Extent FreeList::frames_of(uint32_t block) const {
  return {std::max(block * kBlockFrames, 1U), std::min((block + 1) * kBlockFrames, cold_.size())};
}

void FreeList::count(uint32_t block, int change) {
  const uint32_t free = free_frames_[block] += change;
  const Extent frames = frames_of(block);
  const bool whole = free == frames.end - frames.next;
  whole ? whole_blocks_.insert(block) : whole_blocks_.erase(block);
  !whole&& free > 0 ? gapped_blocks_.insert(block) : gapped_blocks_.erase(block);
}

bool FreeList::all_cold(uint32_t block) const {
  const Extent frames = frames_of(block);
  for (uint32_t frame = frames.next; frame < frames.end; ++frame) {
    if (!cold_.contains(frame)) return false;
  }
  return true;
}

void FreeList::put(FrameId frame) {
  if (warm_.insert(raw(frame))) count(raw(frame) / kBlockFrames, 1);
}

void FreeList::remove(FrameId frame) {
  CHECK(warm_.erase(raw(frame)) || cold_.erase(raw(frame)));
  count(raw(frame) / kBlockFrames, -1);
}

void FreeList::assume_all_warm() {
  CHECK(warm_.empty());
  std::swap(warm_, cold_);
}

void FreeList::assume_warm(uint32_t first, uint32_t end) {
  for (uint32_t frame = first; frame < end; ++frame) {
    if (cold_.erase(frame)) warm_.insert(frame);
    cooling_touched_ |= cooling_.contains(frame);
  }
}

void FreeList::age() {
  surplus_ = std::min(least_warm_, warm_.count());
  least_warm_ = warm_.count();
}

bool FreeList::trim_some(Unlocked unlocked) {
  // A system call walks every guest's mapping of the arena. Among a few hundred, it costs as much
  // as giving back this many frames.
  constexpr uint32_t kCallCost = 256;
  constexpr uint32_t kSliceFrames = 512;

  for (uint32_t spent = 0; surplus_ > 0 && spent < kSliceFrames;) {
    const std::optional<uint32_t> first = warm_.take(trim_cursor_);
    if (!first) break;
    const uint32_t end = take_warm_after(*first);
    const uint32_t run = end - *first;
    trim_cursor_ = end;
    surplus_ -= std::min(surplus_, run);
    spent += run + kCallCost;
    if (disk_) {
      give_back_to_disk(*first, end);
      continue;
    }
    cooling_ = {*first, end};
    cooled_ = Punch::kUnderWay;
    unlocked([&] {
      cooled_ = punch(*first, end);
      cooled_.notify_all();
    });
    finish_cooling();
  }
  least_warm_ = std::min(least_warm_, warm_.count());
  return surplus_ > 0 && !warm_.empty();
}

uint32_t FreeList::take_warm_after(uint32_t frame) {
  uint32_t end = frame + 1;
  while (end % kBlockFrames != 0 && end < warm_.size() && warm_.erase(end)) ++end;
  return end;
}

void FreeList::finish_cooling() {
  cooled_.wait(Punch::kUnderWay);
  const auto [first, end] = std::exchange(cooling_, {});
  put_back(first, end, std::exchange(cooling_touched_, false) ? Punch::kRefused : cooled_.load());
}

void FreeList::put_back(uint32_t first, uint32_t end, Punch punched) {
  Bitmap& frames = punched == Punch::kDone ? cold_ : warm_;
  for (uint32_t frame = first; frame < end; ++frame) frames.insert(frame);
}

FreeList::Punch FreeList::punch(uint32_t first, uint32_t end) const {
  const int file = arena_.frames_file().fd();
  const auto from = static_cast<off_t>(first * kPageBytes);
  const auto to = static_cast<off_t>(end * kPageBytes);
  const bool refused =
      ::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, from, to - from) != 0;
  // The kernel cannot split a huge page while it is busy, and then keeps all of it without a word.
  const off_t data = ::lseek(file, from, SEEK_DATA);
  return refused || (data >= 0 && data < to) ? Punch::kRefused : Punch::kDone;
}

// They keep their bytes until their whole block is cold.
void FreeList::give_back_to_disk(uint32_t first, uint32_t end) {
  for (uint32_t frame = first; frame < end; ++frame) cold_.insert(frame);
  if (all_cold(first / kBlockFrames)) disk_->release(first / kBlockFrames);
}

}  // namespace caravan
