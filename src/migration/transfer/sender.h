#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/bitmap.h"
#include "hypervisor/hypervisor.h"
#include "migration/transfer/backlog.h"
#include "migration/transfer/group.h"
#include "migration/transfer/layout.h"
#include "migration/transfer/message.h"
#include "migration/transfer/packer.h"
#include "migration/transfer/share_map.h"
#include "migration/transfer/stamps.h"
#include "migration/transfer/survey.h"

namespace caravan {

// The source's half of a transfer: it knows what the destination lacks, and packs what it is told
// to. Whatever asks for a share first (background copy, fault or prefetch) is the only one that
// gets it.
class Sender {
 public:
  // Chooses the frames for one message, or for several. That counts them as sent, so `pack` or
  // `enqueue` them before releasing the lock.
  class Batch {
   public:
    Batch(Sender& sender, size_t message_pages, size_t messages = 1)
        : sender_(sender), message_pages_(message_pages), capacity_(message_pages * messages) {}

    bool full() const { return size_ >= capacity_; }
    void add_shares();
    void add_pages(GuestIndex guest, int heat);
    // Each adds the page, unless that has been sent already or is of the other kind.
    void add_private_at(GuestIndex guest, PageNumber page);
    void add_share_at(GuestIndex guest, PageNumber page);

    // Copies its one message, with the lock released. False if it has no frames.
    bool pack(Message& message);
    bool has_noise() const { return has_noise_; }  // Once it is packed. See PageReader::failed.
    // Leaves its messages in the Packer's queue.
    void enqueue();

   private:
    uint32_t room_in_message() const { return message_pages_ - size_ % message_pages_; }
    Selection& make_room(uint32_t frames);
    void add(NumberRun shares);
    void add(GuestIndex guest, NumberRun pages);
    void stamp();

    Sender& sender_;
    const size_t message_pages_;
    const size_t capacity_;
    size_t size_ = 0;
    std::vector<std::shared_ptr<Selection>> selections_;
    bool has_noise_ = false;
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
  // enough threads are at it.
  bool survey_some();
  bool may_survey() const;
  bool surveyed() const { return surveyed_ == group_.size(); }
  int64_t guests_to_survey() const { return std::ssize(group_) - surveyed_; }
  int64_t maps_left() const { return std::ssize(maps_); }
  void describe(wire::Offer& offer) const;
  Status accept(const wire::Accept& accept);  // It releases the lock.
  bool pack_map(Message& message);
  // How many of the first guests the destination is known to have the tables of.
  uint32_t guests_mapped() const {
    return std::ranges::upper_bound(mapped_at_, stamps_.settled()) - mapped_at_.begin();
  }

  // Moves a guest's dirty log into its backlog, and lists the pages that the destination must
  // forget. Returns how many those are. Send the list, stamped, before any Handover.
  uint32_t harvest(GuestIndex guest, wire::Stale& stale);
  void stamp(wire::Stale& stale) { stale.set_stamp(stamps_.stamp({.pages = stale.pages()})); }

  // There is no telling what the destination has in these pages. The next harvest lists them.
  void distrust(const wire::Pages& pages);
  // What was lost with the last link counts as unsent again.
  void resume(const wire::Resumed& resumed);
  uint32_t stamps_settled() const { return stamps_.settled(); }
  void settle_up_to(uint32_t stamp);

  const Backlog& backlog(GuestIndex guest) const { return backlogs_[guest]; }
  void seek(GuestIndex guest, PageNumber page);
  void hurry(GuestIndex guest, PageNumber page);  // If it has been chosen, it is packed next.
  bool is_shared(GuestIndex guest, PageNumber page) const;
  uint32_t shares_left() const { return unsent_shares_.count(); }
  uint64_t frames_left() const;
  uint64_t footprint() const { return shares_found_ + private_pages_; }  // Without disks.
  Counts counts() const;
  Packer& packer() const { return *packer_; }

 private:
  struct Sent {
    std::string map;
    std::shared_ptr<const Selection> frames;
    google::protobuf::RepeatedPtrField<wire::Pages> pages;
  };

  void take_in(Survey survey);  // In the order of the group.
  // It is thread-safe.
  Result<Bitmap> shares_to_send(const wire::Accept& accept) const;
  void take_back(const Selection& lost);
  std::optional<ShareId> share_at(GuestIndex guest, PageNumber page) const REQUIRES(frames_lock);
  bool maps_share_or_zeros(GuestIndex guest, PageNumber page) const REQUIRES(frames_lock);

  Hypervisor& host_;
  FrameStore& store_ = host_.store();
  const Group& group_;
  const bool sharing_;

  std::vector<uint32_t> mappings_;        // Of each guest, for the offer.
  std::map<GuestIndex, Survey> surveys_;  // Those that have overtaken an earlier one.
  uint32_t surveys_begun_ = 0;
  uint32_t surveying_ = 0;
  uint32_t surveyed_ = 0;         // Guests.
  std::deque<std::string> maps_;  // Encoded.
  std::deque<size_t> maps_of_;    // How many each guest has left. Empty once a link has been lost.
  std::vector<uint32_t> mapped_at_;  // The stamp of the last, for the guests before those.
  uint64_t private_pages_ = 0;
  std::vector<uint32_t> disk_pages_;  // That each guest has written.
  uint64_t shares_found_ = 0;

  ShareMap shares_;
  Bitmap unsent_shares_;
  uint32_t share_cursor_ = 0;
  uint32_t last_stamp_of_shares_ = 0;
  bool accepted_ = false;
  PerGuest<Backlog> backlogs_;
  PerGuest<std::vector<PageNumber>> distrusted_;
  // Pages of the backlogs that were distrusted while they mapped a share or the zero frame.
  std::set<std::pair<GuestIndex, PageNumber>> undone_;
  StampsInFlight<Sent> stamps_;
  Counts counts_;
  uint64_t shares_lost_ = 0;
  std::unique_ptr<Packer> packer_ = std::make_unique<Packer>(host_, group_, shares_);
};

}  // namespace caravan
