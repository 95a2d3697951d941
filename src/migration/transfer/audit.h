#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "base/bitmap.h"
#include "base/mutex.h"
#include "base/random.h"
#include "base/sparse_array.h"
#include "hypervisor/hypervisor.h"
#include "migration/transfer/group.h"
#include "migration/transfer/mismatch.h"

namespace caravan {

// Hashes every page of each guest as it was at its handover. Both ends run one, and the commit
// needs them to agree.
//
// It trusts neither the dirty log nor the transfer's tables: it reads what the guest would
// read. It runs in the background, while the guest is already running on loan, so
// anything that is about to change a page (a lent guest's first write, or a checkpoint) must
// `capture` that page first.
//
// There is one Digest for each block of pages, so what crosses the wire is small.
//
// Its verdict comes too late for the pages that a lent guest uses. Checkpoints' reads
// check those.
class Audit {
 public:
  static constexpr uint32_t kBlockPages = 256;

  // The source keeps each page's hash besides, to check checkpoints' reads by.
  enum class Keeps { kDigests, kHashes };
  static constexpr uint64_t kUnknownHash = 0;

  Audit(Hypervisor& host, const Group& group, uint64_t seed, Keeps keeps = Keeps::kDigests);

  // Makes the guest's tables while it still runs, and not when it has stopped. It yields.
  void prepare(GuestIndex guest);
  // The guest's memory is as it should be compared, apart from pages that are absent.
  void begin(GuestIndex guest, uint32_t loan);
  // Forgets all of the guest's audit, sweeps that are under way included.
  void end(GuestIndex guest);
  // The loan that is being audited, or 0.
  uint32_t loan(GuestIndex guest) const { return guests_[guest].loan; }
  // The pages must be present. Capturing one again does nothing.
  void capture(GuestIndex guest, std::span<const PageNumber> pages);

  // Captures a run of one guest's pages with the lock released, so several threads may sweep at
  // once. It calls `swept` meanwhile, also without the lock, for each part of the run. Empty if
  // every page that is left is absent or being swept.
  using Swept = absl::FunctionRef<void(GuestIndex, uint32_t first_page, uint32_t end_page)>;
  std::optional<GuestIndex> sweep_some(Swept swept);
  // Many would take processors from the copy. So only one may sweep, unless the audit has fallen
  // behind or has reached the last guest.
  bool wants_more_threads() const { return to_sweep_.size() > 1 || begun_ == guests_.size(); }

  bool complete(GuestIndex guest) const { return guests_[guest].complete; }
  size_t blocks(GuestIndex guest) const {
    return (group_[guest]->memory().pages() - 1) / kBlockPages + 1;
  }
  // These need the guest to be complete, and the other end's digests to have as many blocks.
  wire::Digests digests(GuestIndex guest) const;
  std::optional<Mismatch> compare(GuestIndex guest, const wire::Digests& theirs) const;

  // A page's hash, as a checkpoint's reads have it too. It needs no lock.
  uint64_t hash(PageView page) const { return hash_bytes(page, seed_); }
  // With Keeps::kHashes, once the guest has begun: each page's hash as it was captured, or as it
  // was last given to `keep`. Whoever changes a page gives kUnknownHash, after capturing it.
  uint64_t kept(GuestIndex guest, PageNumber page) const;
  void keep(GuestIndex guest, PageNumber page, uint64_t hash) { guests_[guest].kept(page) = hash; }

 private:
  struct Guest {
    void record(PageNumber page, uint64_t hash) REQUIRES(mutex);
    std::atomic_ref<uint64_t> kept(PageNumber page) const {
      return std::atomic_ref(hashes.value().slots()[raw(page)]);
    }

    mutable Mutex mutex;
    Bitmap captured GUARDED_BY(mutex);
    std::vector<Digest> blocks GUARDED_BY(mutex);
    // It is replaced with both the mutex and the host's lock, so that a reply, which waits for its
    // checkpoint's reads to be checked, never waits for a sweep.
    std::optional<SparseArray<PageNumber, uint64_t>> hashes;
    // These change only with the mutex.
    std::atomic<uint32_t> next_page = 0;
    std::atomic<bool> complete = false;
    std::atomic<uint32_t> loan = 0;
    uint32_t handover GUARDED_BY(mutex) = 0;  // Its place among all that have begun.
  };

  struct Remembered {
    uint64_t hash;
    uint32_t generation;
    uint32_t handovers;  // How many there had been when it was hashed.
  };

  // A part of a sweep, and those of its pages that have to be hashed.
  struct Step {
    Pins shared_frames;
    uint32_t loan = 0;
    uint32_t handovers = 0;
    uint32_t first_page = 0;
    uint32_t end_page = 0;
    std::vector<PageNumber> shared_pages;
    std::vector<PageNumber> private_pages;
  };

  void clear(GuestIndex guest);
  std::optional<GuestIndex> next_guest();
  // The hash of a shared frame which a sweep has come across in this life of it, and since that
  // handover. An earlier one says nothing of what the frame held by then.
  std::optional<uint64_t> recall(FrameId frame, uint32_t handover) const REQUIRES(frames_lock);
  // These are thread-safe. The first takes the next pages that are present, which may be none.
  void claim(GuestIndex guest, Step& step);
  void capture(GuestIndex guest, const Step& step, Swept swept);

  Hypervisor& host_;
  FrameStore& store_ = host_.store();
  const Group& group_;
  const uint64_t seed_;
  const Keeps keeps_;
  PerGuest<Guest> guests_;
  std::list<GuestIndex> to_sweep_;
  size_t begun_ = 0;
  uint32_t sweeping_ = 0;  // Threads.
  uint32_t handovers_ GUARDED_BY(frames_lock) = 0;
  SparseArray<FrameId, Remembered> remembered_ GUARDED_BY(frames_lock);
};

}  // namespace caravan
