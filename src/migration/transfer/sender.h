#pragma once

#include <deque>
#include <set>
#include <vector>

#include "base/bitmap.h"
#include "hypervisor/hypervisor.h"
#include "migration/transfer/backlog.h"
#include "migration/transfer/group.h"
#include "migration/transfer/message.h"
#include "migration/transfer/share_map.h"
#include "migration/transfer/stamps.h"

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
    // Each adds the page, unless that has been sent already or is of the other kind.
    void add_private_at(GuestIndex guest, PageNumber page);
    void add_share_at(GuestIndex guest, PageNumber page);

    // Copies them, with the lock released. False if there are none.
    bool pack(Message& message);

   private:
    void add_share(ShareId share) REQUIRES(frames_lock);
    void add_private(GuestIndex guest, PageNumber page);
    bool add_undone(GuestIndex guest, PageNumber page);  // False if it has been written since.

    Sender& sender_;
    size_t capacity_;
    wire::Frames frames_;
    // The pin makes even a share's last user copy it, and not write it while it is being read.
    Pins shares_{sender_.store_};
    Pins undone_{sender_.store_};
    size_t pages_ = 0;  // Private or undone.
  };

  struct Counts {
    uint64_t shares_sent = 0;
    uint64_t pages_sent = 0;
    uint64_t pages_dirtied = 0;     // Those that this added to the backlog.
    uint64_t pages_distrusted = 0;  // Likewise.
  };

  // Without `sharing`, every page is sent and lands on its own.
  Sender(Hypervisor& host, const Group& group, bool sharing);

  // Walks the next guest's pages while it runs, with the lock released. False if there is none, or
  // another thread is at it.
  bool survey_some();
  bool surveyed() const { return surveyed_ == group_.size(); }
  int64_t guests_to_survey() const { return std::ssize(group_) - surveyed_; }
  int64_t maps_left() const { return std::ssize(maps_); }
  void describe(wire::Offer& offer) const;
  Status accept(const wire::Accept& accept);  // It releases the lock.
  bool pack_map(Message& message);

  // Moves a guest's dirty log into its backlog, and lists the pages that the destination must
  // forget. Returns how many those are. Send the list, stamped, before any Handover.
  uint32_t harvest(GuestIndex guest, wire::Stale& stale);
  void stamp(wire::Stale& stale) { stale.set_stamp(stamps_.stamp({.pages = stale.pages()})); }

  // There is no telling what the destination has in these pages. The next harvest lists them.
  void distrust(const wire::Pages& pages);
  // What was lost with the last link counts as unsent again.
  void resume(const wire::Resumed& resumed);
  uint32_t stamps_settled() const { return stamps_.settled(); }
  void settle_up_to(uint32_t stamp) { stamps_.settle_up_to(stamp); }

  const Backlog& backlog(GuestIndex guest) const { return backlogs_[guest]; }
  void seek(GuestIndex guest, PageNumber page);
  bool is_shared(GuestIndex guest, PageNumber page) const;
  uint32_t shares_left() const { return unsent_shares_.count(); }
  uint64_t frames_left() const;
  uint64_t footprint() const { return shares_found_ + private_pages_; }
  const Counts& counts() const { return counts_; }

 private:
  struct Sent {
    std::string map;
    google::protobuf::RepeatedField<uint32_t> shares;
    google::protobuf::RepeatedPtrField<wire::Pages> pages;
  };

  struct Survey {
    Backlog backlog;
    std::vector<std::string> maps;
  };

  // These two are thread-safe.
  void survey_slice(GuestIndex guest, uint32_t first_page, Survey& survey);
  Result<Bitmap> shares_to_send(const wire::Accept& accept) const;
  std::optional<ShareId> share_at(GuestIndex guest, PageNumber page) const REQUIRES(frames_lock);
  bool maps_share_or_zeros(GuestIndex guest, PageNumber page) const REQUIRES(frames_lock);

  Hypervisor& host_;
  FrameStore& store_ = host_.store();
  const Group& group_;
  const bool sharing_;

  bool surveying_ = false;
  uint32_t surveyed_ = 0;         // Guests.
  std::deque<std::string> maps_;  // Encoded, which takes an eighth of the room.
  uint64_t private_pages_ = 0;
  uint64_t shares_found_ = 0;

  ShareMap shares_;
  Bitmap unsent_shares_;
  uint32_t share_cursor_ = 0;
  PerGuest<Backlog> backlogs_;
  PerGuest<std::vector<PageNumber>> distrusted_;
  // Pages of the backlogs that were distrusted while they mapped a share or the zero frame.
  std::set<std::pair<GuestIndex, PageNumber>> undone_;
  StampsInFlight<Sent> stamps_;
  Counts counts_;
};

}  // namespace caravan
