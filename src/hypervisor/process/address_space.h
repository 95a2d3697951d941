#pragma once

#include <cstdint>

#include "hypervisor/frame_account.h"
#include "hypervisor/guest_memory.h"
#include "hypervisor/memory/frame_store.h"
#include "hypervisor/process/abi/page_table.h"

namespace caravan {

// A guest's memory as the agent manages it: a page table whose every entry holds a reference.
//
// Each change puts a whole frame in place with a single store. If the agent is killed at any
// point, the table is therefore right, and the counts can be rebuilt from it.
class AddressSpace final : public FrameAccount {
 public:
  // Takes over the references that `table` holds.
  AddressSpace(FrameStore& store, PageTable table) : store_(store), table_(table) {}
  AddressSpace(const AddressSpace&) = delete;
  AddressSpace& operator=(const AddressSpace&) = delete;
  ~AddressSpace() override { release_some(pages()); }

  uint32_t pages() const { return table_.pages(); }
  Mapping at(PageNumber page) const { return table_.get(page); }

  // Points a page at a frame, and adds a reference. Only a frame's one user may have it writable.
  void map(PageNumber page, Mapping mapping) REQUIRES(frames_lock);
  // The same for a range, read-only. It passes over the frames that are kPrivatePage.
  void map(PageNumber first, std::span<const FrameId> frames) REQUIRES(frames_lock);
  // The same for a range that maps only zeros, whose kPrivatePage get absent frames. It is quick,
  // and does nothing if the range is not so, is being counted, or finds too few frames.
  static constexpr uint32_t kMostLaidOut = 2048;
  bool lay_out(PageNumber first, std::span<const FrameId> frames, Reservation& reservation)
      EXCLUDES(frames_lock);
  // Makes a page fault on its next write, so that its frame can be shared.
  FrameId write_protect(PageNumber page) REQUIRES(frames_lock);

  // Makes a page writable, if its frame has no other user.
  void unprotect(PageNumber page) REQUIRES(frames_lock);

  // Serves a write fault: copy on write, or in place for a frame's last user.
  using Grant = GuestMemory::Grant;
  Grant allow_write(PageNumber page, Access access, Reservation& reservation) REQUIRES(frames_lock);

  // The same for a page whose bytes are kept elsewhere, so that its new frame is left untouched.
  Grant make_own(PageNumber page, Reservation& reservation) REQUIRES(frames_lock);

  // Gives a page an absent frame of its own, read-only, for bytes that are yet to come.
  std::optional<FrameId> vacate(PageNumber page, Reservation& reservation) REQUIRES(frames_lock);

  uint32_t pages_held() const override { return held_; }
  FrameId frame_held(PageNumber page) const override { return at(page).frame; }

  bool release_some(uint32_t most) override;
  uint32_t count_some(References& references, uint32_t most) override REQUIRES(frames_lock);
  bool counted() const override REQUIRES(frames_lock) { return counted_ >= held_; }
  void stop_counting() override REQUIRES(frames_lock) { counted_ = 0; }

 private:
  // Like map, for a frame whose reference the caller already has.
  void install(PageNumber page, Mapping mapping) REQUIRES(frames_lock);

  FrameStore& store_;
  PageTable table_;
  uint32_t held_ = table_.pages();  // It changes with both the host's lock and frames_lock.
  uint32_t counted_ GUARDED_BY(frames_lock) = 0;  // The pages below this are in `references_`.
  FreeList::Extent extent_ GUARDED_BY(frames_lock);
  References* references_ GUARDED_BY(frames_lock) = nullptr;
};

}  // namespace caravan
