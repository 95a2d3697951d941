#pragma once

#include <atomic>
#include <deque>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/bitmap.h"
#include "base/shared_mutex.h"
#include "base/sparse_array.h"
#include "hypervisor/hypervisor.h"
#include "hypervisor/memory/huge_pages.h"
#include "migration/transfer/group.h"
#include "migration/transfer/layout.h"
#include "migration/transfer/lineage.h"
#include "migration/transfer/message.h"

namespace caravan {

// The destination's half of a transfer.
//
// A page table is built in full before its guest's own bytes arrive, and all of them before any
// guest runs, over frames that are allocated but absent. So a reference cannot overtake its frame,
// the first guest to arrive never looks like a shared frame's only user, and there are no
// half-built share groups: the tables hold all of the references, and destroying the VMs frees
// everything.
//
// Pages land read-only. Methods that take frames fail with RESOURCE_EXHAUSTED when there are none.
// `forget` and `land` fail with UNAVAILABLE if pins are all that keeps pages from reusing their own
// frames, and may then be given the same message again.
//
// From `install` to `unprotect` it is thread-safe, and so is called without the host's lock. The
// rest need that.
class Receiver {
 public:
  static Status validate(const wire::Offer& offer, Hypervisor& host);
  static uint64_t table_entries(const wire::Offer& offer);
  // The offer must be valid. `group` may be filled in later, before the first Map.
  Receiver(Hypervisor& host, const Group& group, Reservation& reservation, wire::Offer offer);

  // Finds the template frames that are here already. Those of held templates stay pinned until the
  // bases are dropped. It yields.
  wire::Accept link();
  // Then this says whether the host could run the guests on the frames that they would get. It
  // releases the lock.
  Status check_guests();
  // Whether any of them is GuestMemory::mapped_by_kernel.
  bool mapped_by_kernel() const;
  // Gives a slice of the other shares their frames, in the order that they will be sent. Returns
  // whether there are more. Once there are none, shares may land and Maps may be installed.
  Result<bool> place_some();
  // Then this notes which of those frames are said to be a template's. It yields.
  void claim_templates();
  // And this lets the source send differences, until the bases are dropped. It yields.
  void keep_bases(wire::Accept& accept);
  Bases& bases() { return bases_; }
  // Shares are pinned until the tables hold them. This drops a slice of those pins.
  void unpin_some() { pins_.drop(kSliceEntries); }
  bool pins_shares() const { return pins_.size() > 0; }

  // Makes `install` and `land` quicker for this guest. It releases the lock.
  void prefault_tables(GuestIndex guest);
  Status install(const wire::Map& map);
  bool mapped() const { return pages_to_map_ == 0; }

  Status forget(const wire::Stale& stale);
  Status land(const wire::Frames& frames, const Payload& payload, HugePages* huge_pages = nullptr);

  // The guest is about to run: from now on, its pages that are present are final.
  void seal(GuestIndex guest);
  // It has been rolled back. The pages that it could write must be protected again before its next
  // loan, a slice at a time if there is time for that.
  void unseal(GuestIndex guest);
  bool protect_some();
  // The guest has committed or is gone: once this returns, nothing more is done to it.
  void finish(GuestIndex guest);
  // Makes those of these pages that arrived as private writable, to save the guest a fault.
  void unprotect(GuestIndex guest, uint32_t first_page, uint32_t end_page);

  // Whether the page has a frame to itself, so that it needs another only while that is pinned by a
  // copy or a hash. A template's frame may be pinned for much longer.
  bool has_own_frame(GuestIndex guest, PageNumber page) const;

  // Once only audited guests are left: indexes the template frames that arrived, for later groups
  // to link. It yields.
  void index_templates();

  const wire::Offer& offer() const { return offer_; }
  uint64_t shares_resent() const { return shares_resent_; }

 private:
  struct Guest {
    Guest(uint32_t pages, FrameStore& store)
        : stamps(pages),
          laid_out(pages / 64 + 1),
          mapped_slices(pages / kSliceEntries + 1),
          replaced(store) {}
    // Whether this is the newest word on the page, which it then records.
    bool supersedes(PageNumber page, uint32_t stamp) REQUIRES(mutex);
    // The same for a page that has only been laid out, which needs no more than a shared lock.
    bool is_first_word(PageNumber page, uint32_t stamp) const ABSL_SHARED_LOCKS_REQUIRED(mutex);
    // For a message that is to be tried again.
    std::vector<uint32_t> stamps_of(std::span<const PageNumber> pages) const REQUIRES(mutex);
    Status put_back(std::span<const PageNumber> pages, std::span<const uint32_t> earlier)
        REQUIRES(mutex);

    // Nearly all of a copy is pages' first bytes, and the streams land those side by side.
    SharedMutex mutex;
    // Of the newest word on each page. 0 is the Map.
    SparseArray<PageNumber, uint32_t> stamps GUARDED_BY(mutex);
    std::vector<uint64_t> laid_out GUARDED_BY(mutex);  // A bit for each that its Map made private.
    Bitmap mapped_slices GUARDED_BY(mutex);
    std::set<PageNumber> undone GUARDED_BY(mutex);  // By their newest word they share a frame.
    // The absent frames that those had while the guest ran. It may just have looked one up, and
    // must still find it absent.
    Pins replaced GUARDED_BY(mutex);
    bool sealed GUARDED_BY(mutex) = false;
    bool finished GUARDED_BY(mutex) = false;
    // Of pages that were stamped and then found no frames. They still show their old bytes, so a
    // Stale that they have overtaken must not pass for old news, and let a handover follow.
    Status failure GUARDED_BY(mutex);
    uint32_t unprotected_below = 0;  // It needs the host's lock.
  };

  // A run of private pages, and its part of a payload.
  struct Landing {
    std::unique_ptr<PageWriter> writer;
    std::span<const std::byte> bytes;
    bool huge = false;  // Its frames are in huge pages.
  };

  Status land_whole(const wire::Frames& frames, const Payload& payload, HugePages* huge_pages);
  Guest& state_of(GuestIndex guest) { return guests_.at(raw(guest)); }
  uint32_t count_breaks();
  Status check(ShareId share) const REQUIRES(frames_lock);
  // The frame that each page of a Map shares, or kPrivatePage.
  Result<std::vector<FrameId>> decode(const wire::Map& map, uint32_t pages) const;
  // Visits each share that is an arriving template's page, and still has the frame that it was
  // given.
  void each_template_frame(absl::FunctionRef<void(TemplateIndex::Origin, FrameId)> visit);
  bool only_pinned(GuestIndex guest, std::span<const PageNumber> pages) const;
  void protect_slice(GuestIndex guest);
  Status claim(const wire::Pages& list, uint32_t stamp, std::span<const std::byte> bytes,
               std::vector<Landing>& landings);
  // Claims the pages up to the first that there has been word of, and gives their number.
  Result<size_t> claim_first(GuestIndex guest, std::span<const PageNumber> pages, uint32_t stamp,
                             std::span<const std::byte> bytes, std::vector<Landing>& landings);
  Status claim_again(GuestIndex guest, std::span<const PageNumber> pages, uint32_t stamp,
                     std::span<const std::byte> bytes, std::vector<Landing>& landings);
  Status share_again(const wire::Frames::Undone& undone, uint32_t stamp,
                     std::span<const std::byte> bytes);
  // The frame that its bytes belong in, or the zero frame if they are old news.
  FrameId claim(ShareId share) REQUIRES(frames_lock);

  Hypervisor& host_;
  FrameStore& store_ = host_.store();
  const Group& group_;
  Reservation& reservation_;
  const wire::Offer offer_;

  SparseArray<ShareId, FrameIdentity> shares_ GUARDED_BY(frames_lock);
  // The same, for the Maps. None changes from when all are placed until every table is whole.
  const std::span<const FrameIdentity> placed_ = shares_.slots();
  Bitmap arrived_shares_ GUARDED_BY(frames_lock);
  Bitmap to_place_;
  std::vector<const wire::Offer::Template*> arriving_;  // Those that are not here whole.
  std::optional<ShareLayout> layout_;                   // If the order of the frames matters.
  Pins pins_{store_};
  Bases bases_{store_};
  // Shared to make pages present. Held alone from finding a running guest's page absent to
  // replacing it.
  SharedMutex presence_;
  std::deque<Guest> guests_;
  std::set<GuestIndex> to_protect_;  // It needs the host's lock.
  std::atomic<uint64_t> pages_to_map_ = 0;
  std::atomic<uint64_t> shares_resent_ = 0;
};

}  // namespace caravan
