#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "hypervisor/hypervisor.h"
#include "migration/transfer/group.h"
#include "migration/transfer/lineage.h"
#include "migration/transfer/message.h"
#include "migration/transfer/number_run.h"
#include "migration/transfer/share_map.h"

namespace caravan {

// The frames that have been chosen for one message. It pins nothing, and may be packed at any later
// time: a page that changes meanwhile goes stale, by a later stamp than this one.
struct Selection {
  uint32_t stamp = 0;
  uint32_t size = 0;
  std::vector<NumberRun> shares;
  std::vector<std::pair<GuestIndex, NumberRun>> pages;
  // These go as wire::Frames::Undone, if they still map a share or the zero frame.
  std::vector<std::pair<GuestIndex, PageNumber>> undone;
  std::atomic<uint32_t> shares_packed = 0;  // Those that have died are left out.
};

// Turns selections into messages. Choosing needs the host's lock, and packing does not, so a fast
// link's streams share a short queue of selections, and only one in many of them takes that lock.
//
// Thread-safe.
class Packer {
 public:
  Packer(Hypervisor& host, const Group& group, const ShareMap& shares)
      : store_(host.store()), environment_(host.environment()), group_(group), shares_(shares) {}

  // Call it with no lock. False if the message has noise in it: see PageReader::failed.
  [[nodiscard]] bool pack(Selection& selection, Message& message);
  // Packs the first of the queue, with no lock. False if the caller should take the host's lock,
  // top the queue up and `take` from it: the queue is empty, has just fallen to half, or had noise.
  bool pack_queued(Message& message);

  void enqueue(std::vector<std::shared_ptr<Selection>> selections);
  std::shared_ptr<Selection> take();  // Null if there is none.
  // A guest waits for this page, or for the share that it maps. If that is in the queue, it goes
  // next.
  void hurry(GuestIndex guest, PageNumber page, std::optional<ShareId> share);
  size_t queued() const;
  void clear();

  Differ& differ() { return differ_; }
  uint64_t shares_packed() const { return shares_packed_; }

 private:
  bool copy(Selection& selection, Message& message);
  void list_shares(const Selection& selection, wire::Frames& frames, Pins& pins) const;
  void list_undone(const Selection& selection, wire::Frames& frames, Pins& pins) const;

  FrameStore& store_;
  Environment& environment_;
  const Group& group_;
  const ShareMap& shares_;
  Differ differ_{store_, shares_};
  std::atomic<uint64_t> shares_packed_ = 0;
  std::atomic<uint32_t> unshrunk_ = 0;  // Queued messages in a row that had no differences.

  mutable Mutex mutex_;  // No other lock is taken while it is held.
  std::deque<std::shared_ptr<Selection>> queue_ GUARDED_BY(mutex_);
  size_t top_up_at_ GUARDED_BY(mutex_) = 0;
};

}  // namespace caravan
