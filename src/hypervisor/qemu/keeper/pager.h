#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/bitmap.h"
#include "hypervisor/memory/arena.h"
#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/qemu/abi/annex.h"
#include "hypervisor/qemu/keeper/ram.h"

namespace caravan::qemu {

// Makes QEMU's RAM show what the guest's page table says, and keeps the dirty log.
//
// A page is protected until its first write *opens* it. A *sweep* protects the open pages again and
// logs them, so the log is whole after the sweep that ends each stop.
//
// It needs the agent only for a page that is absent, for a page's first write on loan, and once the
// guest has split more pages than its overhead covers.
class Pager {
 public:
  Pager(const GuestRegion& region, const Arena& arena, const Doorbell& agent, uint32_t ram_pages)
      : region_(region), arena_(arena), agent_(agent), ram_pages_(ram_pages), is_open_(ram_pages) {}

  // QEMU is given the shared frames all at once, and the pages after its RAM too. This says whether
  // they are all here. If not, and if the guest is `due` to run, it asks for them.
  bool has_frames(bool due);
  // The bytes from this page on, which is after the RAM and must be here.
  std::string trailer(uint32_t first) const;
  // One such page. Any thread may call this.
  PageView constant_page(uint32_t page) const {
    return arena_.read(region_.page_table().get(PageNumber{page}).frame);
  }

  // Takes a QEMU's RAM, in place of any earlier one's. That must still be there, and stopped.
  Status move_to(Ram ram);
  bool has_ram() const { return ram_.has_value(); }
  int faults() const { return ram_ ? ram_->faults().get() : -1; }

  // The rest is for inside the gate.

  // Makes QEMU forget the pages that were replaced while it was stopped.
  Status catch_up();
  // Does what can be done about QEMU's faults, and gives the time at which to try again. No limit
  // holds up one that is `stopping`.
  Result<Instant> serve(Instant now, bool stopping);
  bool blocked() const { return !waiting_.empty(); }
  // Call it once QEMU has stopped. The log is then whole, and the agent can read every page.
  Status leave();

 private:
  enum class Outcome { kDone, kAbsent, kNotAllowed, kAtLimit };

  std::optional<FrameId> frame_if_present(PageNumber page) const;
  void take_faults();
  Result<Outcome> resolve(Ram::Fault& fault, Instant now, bool stopping);
  Status bring_in(PageNumber page, FrameId frame);
  bool at_limit(PageNumber page, Instant now);
  void split(PageNumber page);
  void open(PageNumber page);
  Status sweep();
  void confirm_splits();
  void have_splits_paid();
  void post(FaultLine& line, Access access, std::span<const PageNumber> pages) const;

  const GuestRegion& region_;
  const Arena& arena_;
  const Doorbell& agent_;
  const uint32_t ram_pages_;
  const uint32_t pages_ = region_.pages() - kOverheadPages;
  ControlBlock& control_ = region_.control();
  const Annex annex_{region_};

  std::optional<Ram> ram_;
  uint32_t frames_seen_ = 0;  // The pages below this have what `has_frames` asks for.
  std::vector<Ram::Fault> waiting_;
  std::vector<PageNumber> open_;
  Bitmap is_open_;
  std::deque<PageNumber> unpaid_;
  Instant pay_at_{};
  std::optional<uint64_t> waiting_at_limit_;
};

}  // namespace caravan::qemu
