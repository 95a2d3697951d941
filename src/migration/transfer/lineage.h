#pragma once

// A private page is often much like the frame that it was split from, or like itself as it was last
// sent. If the destination has such a *base*, only the words that differ are sent (words.h). This
// never decides what is shared, and the audit checks the result like any other page.

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "hypervisor/memory/frame_store.h"
#include "migration/transfer/group.h"
#include "migration/transfer/kin.h"
#include "migration/transfer/message.h"
#include "migration/transfer/sent_pages.h"
#include "migration/transfer/share_map.h"

namespace caravan {

struct Base {
  enum class Kind {
    kNone,      // The page is whole.
    kTemplate,  // Its template's page of the same number.
    kShare,     // See kin.h.
    kSlot,      // See sent_pages.h.
  };

  static Base of(uint64_t code) {
    return {static_cast<Kind>(code % 4), static_cast<uint32_t>(code / 4)};
  }
  uint64_t code() const { return uint64_t{number} * 4 + static_cast<uint64_t>(kind); }

  Kind kind = Kind::kNone;
  uint32_t number = 0;  // Of the share or the slot.
};

// The source's half. `shrink` is thread-safe, and the rest need the host's lock.
class Differ {
 public:
  Differ(FrameStore& store, const ShareMap& shares) : store_(store), shares_(shares) {}

  // A page that every guest has split has no base there, unless that is sent too. This offers those
  // of each template for which a sample of its guests' pages shows that to pay, and likewise asks
  // for the shares of forks to be kept.
  void offer_bases(const Group& group, wire::Offer& offer);
  // Before any frames are packed.
  Status accept(const Group& group, const wire::Accept& accept);
  void note_that_all_shares_have_landed() { shares_landed_ = true; }
  SentPages& sent_pages() { return sent_pages_; }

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

  // The frames that some pages of a list may have been split from, or else the zero frame.
  struct Ancestors {
    explicit Ancestors(FrameStore& store) : frames(store) {}
    Pins frames;  // For each page, its kin's and then its template's.
    std::vector<Base> bases;
  };

  // Of a page, on average over those that no guest maps.
  double share_spared(const wire::Offer::Template& offered,
                      std::span<const GuestMemory* const> guests) const;
  bool forks_resemble_their_kin(const Group& group) const;
  const Source* source_of(uint32_t guest) const;
  FrameId base_of(const Source& source, const TemplateIndex::Entry* entry, uint32_t page) const
      REQUIRES(frames_lock);
  // Of every so manieth page.
  void find_ancestors(const wire::Pages& list, int every, Ancestors& ancestors) const;
  bool is_worth_trying(const wire::Pages& list, std::span<const std::byte> pages);
  // Takes the list's pages from the front of `pages`, and returns the end of what it has made.
  std::byte* shrink(const wire::Pages& list, uint32_t stamp, std::span<const std::byte> pages,
                    std::byte* out, wire::Frames::Differences& differences);

  FrameStore& store_;
  const ShareMap& shares_;
  std::deque<Source> sources_;
  std::vector<const Source*> guests_;
  std::optional<Kin> kin_;  // If the destination keeps their shares, or has been asked to.
  SentPages sent_pages_;
  std::atomic<bool> shares_landed_ = false;
  std::atomic<uint32_t> misses_ = 0;  // Lists in a row that had ancestors, and were not like them.
  std::atomic<uint64_t> bytes_spared_ = 0;
};

// The destination's half. It pins the bases, so a difference always finds its own. `restore` is
// thread-safe, and the rest need the host's lock.
class Bases {
 public:
  explicit Bases(FrameStore& store) : store_(store) {}

  // For each of the offer's templates in turn: pins its pages for as long as the host holds it, and
  // gives their frames. It yields.
  std::span<const FrameId> pin_if_held(const wire::Offer::Template& offered,
                                       Environment& environment);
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
  // Pins the next slice of a template's pages, and returns what can then be kept of it.
  wire::Accept::Bases pin_shares(const wire::Offer::Template& offered, ShareFrames shares,
                                 wire::Accept::Bases kept, Reservation& none, Pins& pins)
      REQUIRES(frames_lock);
  void pin_other_shares(const wire::Offer& offer, Environment& environment, ShareFrames shares);
  Status pin_bases(const wire::Pages& list, const wire::Frames::Differences& differences,
                   Pins& bases) const;
  // Takes the list's part off the front of `from`.
  Status restore(const wire::Pages& list, const wire::Frames::Differences& differences,
                 uint32_t stamp, std::span<const std::byte>& from, std::span<std::byte> to);

  FrameStore& store_;
  std::deque<Pins> templates_;  // Each by page number.
  Pins other_shares_{store_};   // By share number, with the zero frame for those of templates.
  LandedPages landed_pages_;
  bool dropped_ GUARDED_BY(frames_lock) = false;
  std::atomic<bool> keeps_shares_ = false;
  std::atomic<uint64_t> bytes_spared_ = 0;
};

}  // namespace caravan
