#include "migration/prepared/slots.h"

#include <algorithm>

#include "hypervisor/memory/free_list.h"

namespace caravan {

// The spare numbers are for the holes in templates, and for frames that have died unnoticed.
Slots::Slots(uint32_t frames) : entries_(std::min<uint64_t>(4UL * frames + (1 << 20), kMostSlots)) {
  for (Bitmap* bitmap : {&waiting_, &free_, &released_}) bitmap->reserve(entries_.size());
  extend_to(raw(kNoSlot) + 1);
}

void Slots::extend_to(uint32_t end) {
  end_ = end;
  for (Bitmap* bitmap : {&waiting_, &free_, &released_}) bitmap->grow_to(end);
}

Slot Slots::take(Use use) {
  const std::optional<uint32_t> slot = free_.take(free_cursor_);
  return slot ? occupy(Slot{free_cursor_ = *slot}, use) : take_next(use);
}

Slot Slots::take_next(Use use) {
  if (end_ == entries_.size()) return free_.empty() ? kNoSlot : take(use);
  extend_to(end_ + 1);
  return occupy(Slot{end_ - 1}, use);
}

Slot Slots::take_at(Slot wanted, Use use) {
  if (entries_[wanted].use.owner != Use::kNobody) return take_next(use);
  free_.erase(raw(wanted));
  return occupy(wanted, use);
}

Slot Slots::set_aside(uint32_t count) {
  constexpr uint32_t kBlock = FreeList::kBlockFrames;
  const uint32_t first = (end_ + kBlock - 1) / kBlock * kBlock;
  if (uint64_t{first} + count > entries_.size() / 2) return kNoSlot;
  extend_to(first + count);
  return Slot{first};
}

Slot Slots::occupy(Slot slot, Use use) {
  entries_[slot].use = use;
  released_.erase(raw(slot));
  ++in_use_;
  resend(slot);
  return slot;
}

void Slots::release(Slot slot) {
  if (slot == kNoSlot) return;
  entries_[slot].use = {};
  free_.insert(raw(slot));
  --in_use_;
  resend(slot);
}

void Slots::resend(Slot slot) {
  unlink(slot);
  Entry& entry = entries_[slot];
  if (entry.use.owner == Use::kNobody) {
    released_.insert(raw(slot));
    return;
  }
  waiting_.insert(raw(slot));
  entry.next = kNoSlot;
  entry.previous = std::exchange(entries_[kNoSlot].previous, slot);
  entries_[entry.previous].next = slot;
}

void Slots::unlink(Slot slot) {
  if (!waiting_.erase(raw(slot))) return;
  const Entry& entry = entries_[slot];
  entries_[entry.previous].next = entry.next;
  entries_[entry.next].previous = entry.previous;
}

Slot Slots::pop_waiting() {
  const Slot first = entries_[kNoSlot].next;
  unlink(first);
  return first;
}

Slot Slots::pop_released() {
  return Slot{released_cursor_ = released_.take(released_cursor_).value_or(raw(kNoSlot))};
}

}  // namespace caravan
