#pragma once

#include <cstdint>
#include <optional>

#include "base/bitmap.h"
#include "base/sparse_array.h"

namespace caravan {

// A numbered place for one frame in a prepared copy. Only the source knows what is in it.
enum class Slot : uint32_t {};
inline constexpr Slot kNoSlot{0};
inline constexpr uint32_t kMostSlots = 1U << 31;

// The source's table of slots, and the whole plan of a prepared copy: a slot whose bytes the
// destination lacks *waits* in one queue, and each write puts it at the back. So the page that has
// been unwritten longest goes first, and busy pages get only what the others leave of the link.
class Slots {
 public:
  // Whose bytes a slot is for.
  struct Use {
    static constexpr uint32_t kNobody = 0;
    static constexpr uint32_t kShared = 1;

    uint32_t owner;  // One of those, or a guest's number.
    uint32_t index;  // The guest's page, or the shared frame.
  };

  explicit Slots(uint32_t frames);  // Of the host.

  // A slot that is taken begins by waiting. Each of these gives kNoSlot if there is none.
  Slot take(Use use);
  Slot take_next(Use use);  // It follows the last, if it can.
  Slot take_at(Slot wanted, Use use);
  // Sets numbers aside for `take_at`, from the start of a block, and returns the first.
  Slot set_aside(uint32_t count);
  void reassign(Slot slot, Use use) { entries_[slot].use = use; }
  void release(Slot slot);

  Use use(Slot slot) const { return entries_[slot].use; }
  bool waits(Slot slot) const { return waiting_.contains(raw(slot)); }
  // The destination's idea of the slot is out of date, whether or not that is in use.
  void resend(Slot slot);
  Slot pop_waiting();
  Slot pop_released();  // For the destination to free.

  uint32_t end() const { return end_; }  // All are numbered below this.
  uint32_t in_use() const { return in_use_; }
  uint32_t waiting() const { return waiting_.count(); }

 private:
  struct Entry {
    Use use;
    Slot previous;  // The queue is a ring through kNoSlot.
    Slot next;
  };

  Slot occupy(Slot slot, Use use);
  void extend_to(uint32_t end);
  void unlink(Slot slot);

  SparseArray<Slot, Entry> entries_;
  Bitmap waiting_;
  Bitmap free_;
  Bitmap released_;
  uint32_t end_ = 0;
  uint32_t in_use_ = 0;
  uint32_t free_cursor_ = 0;
  uint32_t released_cursor_ = 0;
};

}  // namespace caravan
