#pragma once

// A page that goes stale keeps its frame on the destination, and so its old bytes. The source has
// those no longer, but a few sums of their lines tell which have changed, and only those are sent.
// The sums take a thirtieth of the room of a copy (sent_pages.h), so they serve cold pages too.

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <map>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "base/per_guest.h"
#include "hypervisor/lines.h"
#include "proto/wire.pb.h"

namespace caravan {

// The source's half. The destination's is in the Receiver. Thread-safe.
class LineSums {
 public:
  // They take some 40 MiB at most, and are buffers like those of the streams.
  static constexpr uint32_t kMostPages = 1 << 18;

  struct Outlook {
    uint32_t pages_kept = 0;  // Stale pages whose old bytes the destination is known to have.
    double share_spared = 0;  // Of the bytes of those that have lately gone again.
  };

  // Keeps the sums of up to so many of the pages that are sent from now on. The guest must never
  // have been handed over, since a loan changes its frames there. The seed is the same for all.
  void watch(GuestIndex guest, uint32_t pages, uint64_t seed);
  void forget(GuestIndex guest);
  Outlook outlook(GuestIndex guest);
  // There is no telling which of the stamps up to that one have landed.
  void distrust_up_to(uint32_t stamp);

  // For each Stale, as it is stamped. The messages up to `settled` are known to have landed.
  void note(const wire::Stale& stale, uint32_t settled);
  // For a list of the message with that stamp, whose pages are at the front of `bytes`. Gives the
  // lines of each that the destination may lack, or nothing if the guest is not watched.
  std::vector<Lines> compare(const wire::Pages& list, uint32_t stamp,
                             std::span<const std::byte> bytes);

 private:
  // The lines stand in a square. One has changed only if both its row's sum and its column's have.
  struct Sums {
    static constexpr size_t kSide = 8;

    static Sums of(PageView page, uint64_t seed);
    Lines changed_since(const Sums& earlier) const;

    std::array<uint64_t, kSide> rows{};
    std::array<uint64_t, kSide> columns{};
  };

  struct Page {
    // A Stale can overtake the page's bytes, which are then dropped. So they are known to be kept
    // only if they had landed before that was stamped.
    enum class State { kUnknown, kSent, kKept };

    State state = State::kUnknown;
    uint32_t stamp = 0;  // Of the newest word on it.
    Sums sums;
  };

  // It has room for all from the start, so that the host's lock never waits for a table to grow.
  struct Guest {
    Page* find_or_add(uint32_t page);  // Null if there is no room.
    void set_state(Page& page, Page::State state);

    Outlook outlook;
    uint64_t seed = 0;
    uint32_t room = 0;
    uint32_t unseen_up_to = 0;  // A page with no record may have gone stale by this stamp.
    absl::flat_hash_map<uint32_t, uint32_t> places;
    std::vector<Page> pages;
  };

  std::atomic<bool> has_watched_ = false;  // Until then the streams take no lock here.
  Mutex mutex_;                            // No other lock is taken while it is held.
  std::map<GuestIndex, Guest> guests_ GUARDED_BY(mutex_);
  uint32_t room_ GUARDED_BY(mutex_) = kMostPages;
  uint32_t last_stale_ GUARDED_BY(mutex_) = 0;
};

}  // namespace caravan
