#pragma once

#include <deque>
#include <vector>

#include "base/bitmap.h"
#include "hypervisor/hypervisor.h"
#include "migration/transfer/backlog.h"
#include "migration/transfer/group.h"
#include "migration/transfer/message.h"
#include "migration/transfer/share_map.h"

namespace caravan {

// The source's half of a transfer: it knows what the destination lacks, and packs what it is told
// to. Whatever asks for a share first (background copy, fault or prefetch) is the only one that
// gets it.
class Sender {
 public:
  // The frames for one message. Choosing a frame counts it as sent, so pack it before
  // releasing the lock.
  class Batch {
   public:
    Batch(Sender& sender, size_t capacity) : sender_(sender), capacity_(capacity) {}

    bool full() const { return shares_.size() + pages_ >= capacity_; }
    void add_shares();
    void add_pages(GuestIndex guest, int heat);
    // Whatever this page needs, unless that has been sent already.
    void add_page(GuestIndex guest, PageNumber page);

    // Copies them, with the lock released. False if there are none.
    bool pack(Message& message);

   private:
    void add_share(ShareId share);
    void add_private(GuestIndex guest, PageNumber page);

    Sender& sender_;
    size_t capacity_;
    wire::Frames frames_;
    std::vector<FrameId> shares_;
    size_t pages_ = 0;
  };

  struct Counts {
    uint64_t shares_sent = 0;
    uint64_t pages_sent = 0;
    uint64_t pages_dirtied = 0;  // Those that this added to the backlog.
  };

  // Without `sharing`, every page is sent and lands on its own.
  Sender(Hypervisor& host, const Group& group, bool sharing);

  // Walks a slice of the page tables, while the guests run. Returns whether there is more.
  bool survey_some();
  void describe(wire::Offer& offer) const;
  Status accept(const wire::Accept& accept);
  bool pack_map(Message& message);

  // Moves a guest's dirty log into its backlog, and lists the pages that the destination must
  // forget. Returns how many those are. Send the list, stamped, before any Handover.
  uint32_t harvest(GuestIndex guest, wire::Stale& stale);
  void stamp(wire::Stale& stale) { stale.set_stamp(++stamp_); }

  const Backlog& backlog(GuestIndex guest) const { return backlogs_[guest]; }
  void seek(GuestIndex guest, PageNumber page);
  bool is_shared(GuestIndex guest, PageNumber page) const {
    return share_at(guest, page).has_value();
  }
  uint32_t shares_left() const { return unsent_shares_.count(); }
  uint64_t frames_left() const;
  uint64_t footprint() const { return shares_.count() + private_pages_; }
  const Counts& counts() const { return counts_; }

 private:
  std::optional<ShareId> share_at(GuestIndex guest, PageNumber page) const;

  Hypervisor& host_;
  const Group& group_;
  bool sharing_;

  GuestIndex surveying_{0};
  uint32_t surveyed_pages_ = 0;
  std::deque<std::string> maps_;  // Encoded, which takes an eighth of the room.
  uint64_t private_pages_ = 0;

  ShareMap shares_;
  Bitmap unsent_shares_;
  uint32_t share_cursor_ = 0;
  PerGuest<Backlog> backlogs_;
  uint32_t stamp_ = 0;
  Counts counts_;
};

}  // namespace caravan
