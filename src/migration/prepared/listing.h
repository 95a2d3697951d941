#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "migration/prepared/feeder.h"
#include "migration/transfer/sender.h"

namespace caravan {

// What a drain need not send, since a prepared copy has it: the slot of each such share and private
// page. It is made after the survey, so a later write is in the dirty log, and makes the page stale
// as it would one that the drain had sent. Nothing else about the drain changes, and its audit
// trusts these frames no more than any others. Call it with the host's lock.
class Listing {
 public:
  explicit Listing(std::shared_ptr<Feeder> feeder) : feeder_(std::move(feeder)) { feeder_->lend(); }
  Listing(const Listing&) = delete;
  Listing& operator=(const Listing&) = delete;
  ~Listing() { feeder_->take_back(); }

  // For the offer. It yields, and is empty if the copy is of no use.
  wire::Claim list(Hypervisor& host, const Group& group, const Sender& sender);
  // Call it before Sender::accept. It yields.
  void hear(const wire::Accept& accept, Environment& environment, Sender& sender);
  void add_slots(wire::Map& map) const;  // Thread-safe.
  uint64_t frames_granted() const { return granted_; }

 private:
  struct Kept {
    PageNumber page;
    Slot slot;
  };

  bool has_landed(Slot slot) const {
    return slot != kNoSlot && !feeder_->tracker().slots().waits(slot);
  }
  void list_slice(FrameStore& store, const Vm& vm, const Backlog& backlog, uint32_t first_page,
                  std::vector<Kept>& kept) const;
  void list_shares(Hypervisor& host, const ShareMap& shares, wire::Claim& claim);

  const std::shared_ptr<Feeder> feeder_;
  std::map<std::pair<GuestIndex, uint32_t>, std::vector<Kept>> pages_;  // By a Map's first page.
  Bitmap shares_;
  uint64_t listed_ = 0;
  uint64_t granted_ = 0;
};

}  // namespace caravan
