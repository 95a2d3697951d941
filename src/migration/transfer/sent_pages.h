#pragma once

// A page that is sent again is often much as it was. Guests write in place, so both ends keep
// copies of some hot pages as they were last sent, in slots that the source chooses.
//
// Messages overtake each other. So a slot is a base only once the message that filled it has
// landed, and is filled again only once every message that names it has.

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/mutex.h"
#include "base/per_guest.h"
#include "base/status.h"

namespace caravan {

// They take 16 MiB at most, and are buffers like those of the streams.
inline constexpr uint32_t kSentPageSlots = 4096;

// The source's half. Thread-safe.
class SentPages {
 public:
  struct Outcome {
    std::optional<uint32_t> base;  // The slot from which it now differs,
    size_t size = 0;               // and by how much.
    std::optional<uint32_t> kept_in;
  };

  // The guest's cold pages have gone, so those that are sent from now on are likely to be resent.
  void watch(GuestIndex guest);
  void forget(GuestIndex guest);  // It writes here no more.
  bool watches(GuestIndex guest) const;

  void settle_up_to(uint32_t stamp);
  // There is no telling which of the stamps up to that one have landed.
  void distrust_up_to(uint32_t stamp);

  // For a page of the message with that stamp. It may write a difference to `out`, which may
  // overlap the page.
  Outcome shrink(GuestIndex guest, PageNumber page, uint32_t stamp, PageView bytes, std::byte* out);

 private:
  struct Copy {
    uint32_t slot;
    uint32_t filled_by;      // A stamp.
    uint32_t last_named_by;  // Likewise.
  };

  bool pays() const REQUIRES(mutex_);
  std::optional<uint32_t> take_slot() REQUIRES(mutex_);
  void release(const Copy& copy) REQUIRES(mutex_) { released_.push_back(copy); }

  std::atomic<bool> has_watched_ = false;  // Until then the streams take no lock here.
  mutable Mutex mutex_;                    // No other lock is taken while it is held.
  std::map<GuestIndex, std::map<PageNumber, Copy>> copies_ GUARDED_BY(mutex_);
  std::deque<std::array<std::byte, kPageBytes>> slots_ GUARDED_BY(mutex_);
  std::deque<Copy> released_ GUARDED_BY(mutex_);
  uint32_t settled_ GUARDED_BY(mutex_) = 0;
  uint32_t distrusted_ GUARDED_BY(mutex_) = 0;
  uint64_t kept_ GUARDED_BY(mutex_) = 0;
  uint64_t shrunk_ GUARDED_BY(mutex_) = 0;
};

// The destination's half. Thread-safe. A message may be given twice.
class LandedPages {
 public:
  Status keep(uint32_t slot, uint32_t stamp, PageView page);
  // As decode_words.
  Status restore(uint32_t slot, uint32_t stamp, std::span<const std::byte>& bytes,
                 MutablePageView page) const;

 private:
  struct Slot {
    uint32_t filled_by = 0;
    std::array<std::byte, kPageBytes> bytes;
  };

  mutable Mutex mutex_;  // No other lock is taken while it is held.
  std::map<uint32_t, Slot> slots_ GUARDED_BY(mutex_);
};

}  // namespace caravan
