#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "base/bitmap.h"
#include "base/mutex.h"
#include "base/random.h"
#include "base/sparse_array.h"
#include "hypervisor/hypervisor.h"
#include "migration/transfer/frame_hashes.h"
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
// So a page that has not been captured maps what it did at the handover, and a sweep can walk the
// tables without a lock. It pins the frames that it hashes, and it hashes
// a shared frame once for all the guests that have been handed over by then.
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

  // One loan's hashes, to be read without any lock.
  struct Kept {
    // If a page of the table were first touched by a read, the write that follows would have to
    // interrupt every processor that runs one of the agent's threads.
    uint64_t operator[](PageNumber page) const {
      return std::atomic_ref(hashes->slots()[raw(page)]).fetch_add(0);
    }
    void prefetch(PageNumber page) const { __builtin_prefetch(&hashes->slots()[raw(page)], 1); }

    std::shared_ptr<SparseArray<PageNumber, uint64_t>> hashes;
  };

  Audit(Hypervisor& host, const Group& group, uint64_t seed, Keeps keeps = Keeps::kDigests);

  // For a group that commits as one. Its shared frames then mostly wait for the last handover, so
  // that they are not hashed again for each. See `shares_are_due`.
  void put_shares_off() { puts_shares_off_ = true; }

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
  // For a page that has been hashed since this loan began.
  void capture(GuestIndex guest, PageNumber page, uint64_t hash) {
    Guest& state = guests_[guest];
    const MutexLock lock(state.mutex);
    if (state.loan != 0) state.record(page, hash);
  }

  // Captures a run of one guest's pages with the lock released, so several threads may sweep at
  // once. It calls `swept` meanwhile, also without the lock, for each part that has private pages.
  // Empty if every page that is left is absent, put off or being swept.
  using Swept = absl::FunctionRef<void(GuestIndex, uint32_t first_page, uint32_t end_page)>;
  std::optional<GuestIndex> sweep_some(Swept swept);
  // Many would take processors from the copy. So only one may sweep, unless the audit has fallen
  // behind or a commit waits for it.
  bool wants_more_threads() const;

  uint64_t frames_hashed() const { return private_hashed_ + shared_hashed_; }  // By sweeps.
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
  // was last given to `keep`. Whoever changes a page gives kUnknownHash, after capturing it. A
  // sweep keeps none for a shared page, since most of those are never read.
  Kept kept(GuestIndex guest) const { return {guests_[guest].hashes}; }
  void keep(GuestIndex guest, PageNumber page, uint64_t hash) { guests_[guest].kept(page) = hash; }

 private:
  struct Guest {
    bool has(PageNumber page) const REQUIRES(mutex);
    // Adds bits to a word of `captured`, and returns those that are new.
    uint64_t mark(uint32_t word, uint64_t pages) REQUIRES(mutex);
    void record(PageNumber page, uint64_t hash) REQUIRES(mutex);
    std::atomic_ref<uint64_t> kept(PageNumber page) const {
      return std::atomic_ref(hashes->slots()[raw(page)]);
    }

    mutable Mutex mutex;
    std::vector<uint64_t> captured GUARDED_BY(mutex);  // A bit for each page.
    uint32_t pages_left GUARDED_BY(mutex) = 0;
    std::vector<Digest> blocks GUARDED_BY(mutex);
    // It is replaced with both the mutex and the host's lock, so that a reply, which waits for its
    // checkpoint's reads to be checked, never waits for a sweep.
    std::shared_ptr<SparseArray<PageNumber, uint64_t>> hashes;
    // These change only with the mutex.
    std::atomic<bool> complete = false;
    std::atomic<uint32_t> loan = 0;
    // These need the host's lock.
    Bitmap unswept;         // The blocks that no sweep has done, or is doing.
    PageNumber awaited{};   // Sweeps go on once it is present.
    uint32_t handover = 0;  // Its place among all that have begun.
  };

  struct Sweep;  // A run of one guest's blocks, which one thread has taken on.
  struct Step;   // A part of that, whose frames are pinned together.

  void clear(GuestIndex guest);
  bool shares_are_due() const;
  void take_up_shares();
  std::optional<GuestIndex> next_guest();
  Sweep claim(GuestIndex guest);
  void settle(const Sweep& sweep);
  // These are thread-safe.
  void walk(Sweep& sweep, Step& step) const;
  void hash_frames(Sweep& sweep, Step& step);
  void record(const Sweep& sweep, const Step& step, Swept swept);

  Hypervisor& host_;
  FrameStore& store_ = host_.store();
  const Group& group_;
  const uint64_t seed_;
  const Keeps keeps_;
  PerGuest<Guest> guests_;
  std::list<GuestIndex> to_sweep_;
  size_t begun_ = 0;
  uint32_t sweeping_ = 0;      // Threads.
  uint32_t stride_pages_ = 0;  // Of the next sweep, so that it takes about as long as any other.
  uint32_t handovers_ = 0;
  Instant begun_at_{};  // The latest of them.
  bool puts_shares_off_ = false;
  uint32_t shares_due_to_ = 0;  // The guests of later handovers have their shared frames put off.
  uint64_t private_hashed_ = 0;
  uint64_t shared_hashed_ = 0;
  std::unique_ptr<FrameHashes> remembered_;
};

}  // namespace caravan
