#pragma once

#include <memory>
#include <set>

#include "base/meters.h"
#include "hypervisor/memory/huge_pages.h"
#include "migration/participant.h"
#include "migration/transfer/addresses.h"
#include "migration/transfer/audit.h"
#include "migration/transfer/fetcher.h"
#include "migration/transfer/lander.h"
#include "migration/transfer/map_queue.h"
#include "migration/transfer/receiver.h"
#include "migration/transfer/stamps.h"

namespace caravan {

// The destination's side of the copy. It holds the group's reservation, has the Receiver build and
// fill the guests' memory, serves their faults on loan, and makes this end's half of the audit.
class Importer {
 public:
  // The offer must be valid.
  Importer(Participant& destination, const protocol::DestinationProtocol& protocol,
           const wire::Offer& offer);
  const wire::Offer& offer() const { return receiver_->offer(); }

  // Admission, in this order. The guests are made before the last. `link` and `place_shares`
  // release the lock.
  wire::Accept link();
  // Brings the capacity up to date. False if the group fits only once another migration, which has
  // been told to, has freed its idle frames: then call it again later.
  Result<bool> admit(wire::Capacity& capacity);
  Reservation& reservation() { return reservation_; }
  Status place_shares();

  // These three release the lock.
  Status install(const wire::Map& map);
  Status land(const wire::Frames& frames, const Payload& payload);
  Status forget(const wire::Stale& stale);
  // Once `land` has taken one message, this takes the rest without the host's lock.
  Lander& lander() { return lander_; }
  // Acts on what that has landed.
  void hear_lander();
  // The guest is about to run, or has been rolled back. After `finish` it is no longer this
  // migration's.
  void seal(GuestIndex guest, uint32_t loan);
  void unseal(GuestIndex guest);
  // Its process has run since it was sealed. Until then it does not pass the audit.
  void note_life(GuestIndex guest);
  void finish(GuestIndex guest);

  void hear(const wire::Heartbeat& heartbeat);
  // Says how far the copy had come when the last link was lost.
  void describe(wire::Resumed& resumed) const;
  // Since when the guest has waited for a page, if it does.
  std::optional<Instant> waiting_since(GuestIndex guest) const {
    return fetcher_.waiting_since(guest);
  }

  void guest_signalled(GuestIndex guest);
  bool pack_fetch(Message& message);
  // Does a piece of whatever is next, and returns whether there may be more. It releases the lock.
  bool work();
  void tick(wire::Heartbeat& heartbeat);
  // Gives back part of the reservation, if any can be spared.
  bool spare_frames();
  // How many frames an abort is sure to free, as near as is known without a walk of the tables.
  uint64_t frames_held() const;
  bool pins_shares() const { return receiver_->pins_shares(); }

  // No more guests will move. There is `work` to do until it is `tidy`.
  void close();
  bool tidy() const { return templates_ == Templates::kDone; }
  void free_tables();

  void tally(wire::Tally& tally) const;

 private:
  template <typename... States>
  bool in() const {
    return protocol::is<States...>(protocol_.state().copy);
  }
  bool borrowed(GuestIndex guest) const {
    return protocol::is<protocol::destination_loan::Borrowed>(protocol_.loan(guest));
  }
  // To hollow out one frame of a huge page, as QEMU's keeper does, is to unmap all the others.
  HugePages* huge_pages() { return receiver_->mapped_by_kernel() ? nullptr : &huge_pages_; }
  bool any_moved() const;
  void describe_room(wire::Capacity& capacity) const;
  // Makes the attempt again for as long as only pins stand in its way. It releases the lock then.
  Status despite_pins(absl::FunctionRef<Status()> attempt);
  Status note_landed(uint32_t stamp);
  bool build_some();
  void launch_next();
  Status install_now(std::span<const wire::Map> maps);
  void announce_if_built();
  wire::Ready ready() const;
  void serve_faults(GuestIndex guest);
  void serve_landed();
  bool audit_some();
  void report_if_audited(GuestIndex guest);
  bool tidy_some();
  // Puts figures to a lack of frames.
  Status explain(const Status& status) const;

  Participant& destination_;
  const protocol::DestinationProtocol& protocol_;
  Hypervisor& host_ = destination_.host();
  const Group& group_ = destination_.group();

  Reservation reservation_{host_.store()};
  std::unique_ptr<Receiver> receiver_;
  std::unique_ptr<Audit> audit_;
  StampsLanded stamps_;
  MapQueue maps_;
  Fetcher fetcher_{group_};
  HugePages huge_pages_{host_.store(), host_.environment()};
  Lander lander_{host_.environment(), *receiver_, fetcher_, huge_pages()};
  RateMeter receive_rate_{300ms};

  Status fit_;  // Whether this host could run the guests, if it had the room.
  uint64_t admitted_frames_ = 0;
  bool shares_placed_ = false;
  uint32_t launches_begun_ = 0;
  uint32_t launching_ = 0;        // Threads.
  size_t landed_since_work_ = 0;  // Messages.
  uint64_t audit_sweeps_ = 0;
  Bitmap digests_sent_;
  std::set<GuestIndex> untried_;  // Sealed, and yet to show life.
  Instant room_reported_at_{};
  // Template frames that arrived are indexed at the end, for later groups to link.
  enum class Templates { kArriving, kToIndex, kIndexing, kDone } templates_ = Templates::kArriving;
};

}  // namespace caravan
