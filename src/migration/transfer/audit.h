#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "base/bitmap.h"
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

  Audit(Hypervisor& host, const Group& group, uint64_t seed);

  // Makes the guest's tables while it still runs, and not when it has stopped. It yields.
  void prepare(GuestIndex guest);
  // The guest's memory is as it should be compared, apart from pages that are absent.
  void begin(GuestIndex guest);
  // The pages must be present. Capturing one again does nothing.
  void capture(GuestIndex guest, std::span<const PageNumber> pages);

  struct Sweep {
    GuestIndex guest;
    uint32_t first_page;
    uint32_t end_page;
  };
  // Captures a run of pages, hashing with the lock released, so several threads may sweep at once.
  // Empty if every page that is left is absent or being swept.
  std::optional<Sweep> sweep_some();
  // Many would keep the copy from the lock for as long as a guest is large. So only one may sweep,
  // unless the audit has fallen behind or has reached the last guest.
  bool wants_more_threads() const { return to_sweep_.size() > 1 || begun_ == guests_.size(); }

  bool complete(GuestIndex guest) const;
  size_t blocks(GuestIndex guest) const { return guests_[guest].blocks.size(); }
  // These need the guest to be complete, and the other end's digests to have as many blocks.
  wire::Digests digests(GuestIndex guest) const;
  std::optional<Mismatch> compare(GuestIndex guest, const wire::Digests& theirs) const;

  // A page's hash, as a checkpoint's reads have it too. It needs no lock.
  uint64_t hash(PageView page) const { return hash_bytes(page, seed_); }
  // That of a shared frame which a sweep has come across in this life of it.
  std::optional<uint64_t> recall(FrameId frame) const;

 private:
  struct Guest {
    Bitmap captured;
    std::vector<Digest> blocks;
    uint32_t next_page = 0;
  };

  struct Remembered {
    uint64_t hash;
    uint64_t generation_plus_one;
  };

  // The pages of a sweep that have to be hashed.
  struct Unknown {
    Pins shared_frames;
    std::vector<PageNumber> shared_pages;
    std::vector<PageNumber> private_pages;
  };

  std::optional<GuestIndex> next_guest();
  // Goes through the present pages from the sweep's end on, and returns whether it may go on.
  bool extend(Sweep& sweep, Unknown& unknown);
  void record(GuestIndex guest, PageNumber page, uint64_t hash);

  Hypervisor& host_;
  FrameStore& store_ = host_.store();
  const Group& group_;
  uint64_t seed_;
  PerGuest<Guest> guests_;
  std::list<GuestIndex> to_sweep_;
  size_t begun_ = 0;
  uint32_t sweeping_ = 0;  // Threads.
  SparseArray<FrameId, Remembered> remembered_;
};

}  // namespace caravan
