#pragma once

#include <deque>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/bitmap.h"
#include "hypervisor/memory/arena.h"
#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/qemu/abi/annex.h"
#include "hypervisor/qemu/keeper/ram.h"

namespace caravan::qemu {

// Makes one QEMU's RAM show what the guest's page table says, and keeps the dirty log.
//
// A page is protected until its first write *opens* it. A *sweep* protects the open pages again and
// logs them, so the log is whole after the sweep that ends each stop. It needs the agent only once
// the guest has taken more copies than its overhead covers, and on loan for a page that is absent.
//
// A QEMU is on *trial* until it first runs the guest. Whatever it reads or writes as it loads its
// state, it does to copies, and nothing that the agent sees changes. So it can be thrown away.
class Pager {
 public:
  Pager(const GuestRegion& region, const Arena& arena, const Doorbell& agent, Ram ram,
        uint32_t ram_pages)
      : region_(region),
        arena_(arena),
        agent_(agent),
        ram_(std::move(ram)),
        ram_pages_(ram_pages),
        is_open_(ram_pages),
        has_copy_(ram_pages) {}

  const Ram& ram() const { return ram_; }
  bool on_trial() const { return on_trial_; }

  // QEMU is given the shared frames all at once, and the pages after its RAM too. This says whether
  // they are all here.
  bool has_frames();
  // Then this gives it them, and the private pages that a stopped `predecessor` has.
  Status map(const ProcessMemory* predecessor, absl::FunctionRef<void()> meanwhile);
  bool mapped() const { return mapped_; }
  // The bytes after the RAM. Empty while some have yet to come.
  std::optional<std::string> trailer() const;
  // Makes QEMU forget the pages that have been replaced since `map`.
  Status catch_up();
  // Does what can be done about QEMU's faults, and gives the time at which to try again. No limit
  // holds up one that is `stopping` for long.
  Result<Instant> serve(Instant now, bool stopping);
  bool blocked() const { return !waiting_.empty(); }

  // These are for inside the gate.

  // Makes the pages of which QEMU has copies its own. That ends a trial, and it undoes a fork's
  // sharing for a QEMU that could not be replaced.
  void take_copies();
  // Call it once QEMU has stopped. The log is then whole, and the agent can read every page.
  Status leave();

 private:
  enum class Outcome { kDone, kAbsent, kAtLimit };

  std::optional<FrameId> frame_if_present(PageNumber page) const;
  void take_faults();
  Result<Outcome> resolve(Ram::Fault& fault, Instant now, bool stopping);
  Status bring_in(PageNumber page, FrameId frame);
  void take_copy(PageNumber page);
  Result<Instant> settle_in_some(Instant now);
  void hollow_out_some(Instant now);
  void ask_for_absent();
  bool may_overshoot(Instant now);
  Instant limit_lapses_at() const;
  bool owes_too_much(Instant now) const;
  bool at_limit(PageNumber page, Instant now);
  void open(PageNumber page);
  Status sweep();
  Lines lines_changed(PageNumber page) const;
  void confirm_splits();
  void have_splits_paid();

  const GuestRegion& region_;
  const Arena& arena_;
  const Doorbell& agent_;
  Ram ram_;
  const uint32_t ram_pages_;
  const uint32_t pages_ = region_.pages() - kOverheadPages;
  ControlBlock& control_ = region_.control();
  const Annex annex_{region_};

  uint32_t frames_seen_ = 0;  // The pages below this have what `has_frames` asks for.
  uint32_t settled_in_ = 0;   // No page below this is left for `settle_in_some`.
  bool mapped_ = false;
  bool on_trial_ = true;
  std::vector<Ram::Fault> waiting_;
  std::vector<PageNumber> open_;
  Bitmap is_open_;
  // On loan: what the open pages held as they were opened.
  std::unordered_map<PageNumber, std::array<std::byte, kPageBytes>> before_;
  Bitmap has_copy_;  // Or has leave to make one.
  std::deque<PageNumber> unpaid_;
  Instant pay_at_{};
  std::deque<PageNumber> to_hollow_;  // In QEMU, with frames that may have memory behind them.
  Instant hollow_at_{};
  Instant overshot_at_{};
  std::optional<uint64_t> waiting_at_limit_;
};

}  // namespace caravan::qemu
