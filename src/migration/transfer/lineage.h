#pragma once

// A private page was split from its template's page of the same number, and is often much like it.
// If the destination has that page, its *base*, only the words that differ are sent (words.h). This
// never decides what is shared, and the audit checks the result like any other page.

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "hypervisor/memory/frame_store.h"
#include "migration/transfer/group.h"
#include "migration/transfer/message.h"
#include "migration/transfer/share_map.h"

namespace caravan {

// The source's half. `shrink` is thread-safe, and the rest need the host's lock.
class Differ {
 public:
  Differ(FrameStore& store, const ShareMap& shares) : store_(store), shares_(shares) {}

  // A page that every guest has split has no base there, unless that is sent too. This offers those
  // of each template for which a sample of its guests' pages shows that to pay.
  void offer_bases(const Group& group, wire::Offer& offer) const;
  // Before any frames are packed.
  Status accept(const Group& group, const wire::Accept& accept);
  void note_that_all_shares_have_landed() { shares_landed_ = true; }

  // Takes a message with all of its pages whole.
  void shrink(wire::Frames& frames, Payload& payload);
  uint64_t bytes_spared() const { return bytes_spared_; }

 private:
  struct Source {
    uint32_t index;  // In the offer.
    TemplateIdentity identity;
    uint32_t first_share;
    bool whole;  // The destination has all of it, and not only its shares.
  };

  // Of a page, on average over those that no guest maps.
  double share_spared(const wire::Offer::Template& offered,
                      std::span<const GuestMemory* const> guests) const;
  const Source* source_of(uint32_t guest) const;
  FrameId base_of(const Source& source, const TemplateIndex::Entry* entry, uint32_t page) const
      REQUIRES(frames_lock);
  // Of every so manieth page, or the zero frame for one that has no base.
  void pin_bases(const Source& source, const wire::Pages& list, int every, Pins& bases) const;
  bool is_worth_trying(const Source& source, const wire::Pages& list,
                       std::span<const std::byte> pages) const;

  FrameStore& store_;
  const ShareMap& shares_;
  std::deque<Source> sources_;
  std::vector<const Source*> guests_;
  std::atomic<bool> shares_landed_ = false;
  std::atomic<uint64_t> bytes_spared_ = 0;
};

// The destination's half. It pins the bases, so a difference always finds its own. `restore` is
// thread-safe, and the rest need the host's lock.
class Bases {
 public:
  explicit Bases(FrameStore& store) : store_(store) {}

  // Once the shares have their frames. It adds frames for those that are only bases, says in
  // `accept` what it keeps, and yields. It holds frames_lock whenever it uses `shares`.
  using ShareFrames = absl::FunctionRef<FrameIdentity&(ShareId)>;
  void keep(const wire::Offer& offer, Environment& environment, ShareFrames shares,
            wire::Accept& accept);
  // Whether a frame that has yet to be audited may be pinned here.
  bool keeps_shares() const { return keeps_shares_; }
  // Lets go of a slice of them. Returns whether there were any.
  bool drop_some();

  // The payload with all of its pages whole.
  Status restore(const wire::Frames& frames, const Payload& payload, Payload& whole);
  uint64_t bytes_spared() const { return bytes_spared_; }

 private:
  // These pin the next slice of a template's pages, and return what can then be kept of it.
  wire::Accept::Bases pin_held(const wire::Offer::Template& offered, Pins& pins)
      REQUIRES(frames_lock);
  wire::Accept::Bases pin_shares(const wire::Offer::Template& offered, ShareFrames shares,
                                 wire::Accept::Bases kept, Reservation& none, Pins& pins)
      REQUIRES(frames_lock);
  Status pin_bases(const wire::Pages& list, const wire::Frames::Differences& differences,
                   Pins& bases) const;

  FrameStore& store_;
  std::deque<Pins> templates_;  // Each by page number.
  bool dropped_ GUARDED_BY(frames_lock) = false;
  std::atomic<bool> keeps_shares_ = false;
  std::atomic<uint64_t> bytes_spared_ = 0;
};

}  // namespace caravan
