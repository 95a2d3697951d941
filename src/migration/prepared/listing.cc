#include "migration/prepared/listing.h"

#include <algorithm>

namespace caravan {

wire::Claim Listing::list(Hypervisor& host, const Group& group, const Sender& sender) {
  Tracker& tracker = feeder_->tracker();
  if (!feeder_->admitted()) return {};
  wire::Claim claim;
  claim.set_copy(feeder_->copy());
  feeder_->distrust_unanswered();
  for (const auto& vm : group) {
    while (tracker.catch_up(*vm)) host.environment().yield();
  }

  std::string& wanted = *claim.mutable_private_slots() = make_bits(tracker.slots().end());
  for (const GuestIndex guest : group.indexes()) {
    const Vm& vm = *group[guest];
    for (uint32_t first = 0; tracker.follows(vm) && first < tracker.slots_of(vm).size();
         first += kSliceEntries) {
      std::vector<Kept> kept;
      list_slice(host.store(), vm, sender.backlog(guest), first, kept);
      for (const Kept& each : kept) set_bit(wanted, raw(each.slot));
      listed_ += kept.size();
      if (!kept.empty()) pages_[{guest, first}] = std::move(kept);
      host.environment().yield();
    }
  }
  list_shares(host, sender.shares(), claim);
  listed_ += shares_.count();
  claim.set_frames(listed_);
  return claim;
}

void Listing::list_slice(FrameStore& store, const Vm& vm, const Backlog& backlog,
                         uint32_t first_page, std::vector<Kept>& kept) const {
  const Tracker& tracker = feeder_->tracker();
  const std::span<const Slot> slots = tracker.slots_of(vm);
  const uint32_t end = std::min<size_t>(first_page + kSliceEntries, slots.size());
  const Bitmap& pages = backlog.unwritten();
  for (auto page = pages.next(first_page); page && *page < end; page = pages.next(*page + 1)) {
    Slot slot = slots[*page];
    if (slot == kNoSlot) {  // It may be the last user of a frame that was shared.
      const FramesLocked locked(store);
      slot = tracker.slot_of(vm.memory().identify(PageNumber{*page}));
    }
    if (has_landed(slot)) kept.push_back({PageNumber{*page}, slot});
  }
}

void Listing::list_shares(Hypervisor& host, const ShareMap& shares, wire::Claim& claim) {
  const uint32_t numbers = [&] {
    const FramesLocked locked(host.store());
    return shares.numbers();
  }();
  shares_.grow_to(numbers);
  uint32_t next_share = 0;
  uint32_t next_slot = 0;
  for (uint32_t share = 0; share < numbers;) {
    if (share % kSliceEntries == 0) host.environment().yield();
    const FramesLocked locked(host.store());
    for (const uint32_t end = std::min(share + kEntriesPerHold, numbers); share < end; ++share) {
      const std::optional<FrameId> frame = shares.frame(ShareId{share});
      const Slot slot = frame ? feeder_->tracker().slot_of(*frame) : kNoSlot;
      if (!has_landed(slot)) continue;
      shares_.insert(share);
      if (share != next_share || raw(slot) != next_slot) {
        claim.add_share_gaps(share - next_share);
        claim.add_slot_gaps(static_cast<int32_t>(raw(slot) - next_slot));
        claim.add_lengths(0);
      }
      ++*claim.mutable_lengths()->rbegin();
      next_share = share + 1;
      next_slot = raw(slot) + 1;
    }
  }
}

void Listing::hear(const wire::Accept& accept, Environment& environment, Sender& sender) {
  if (granted_ > 0) return;
  granted_ = std::min(accept.capacity().prepared_frames(), listed_);
  if (granted_ == 0) return;
  sender.count_as_landed(std::move(shares_));
  for (const auto& [slice, kept] : pages_) {
    for (const Kept& each : kept) sender.count_as_landed(slice.first, each.page);
    environment.yield();
  }
}

void Listing::add_slots(wire::Map& map) const {
  const auto found = pages_.find({GuestIndex{map.guest()}, map.first_page()});
  if (granted_ == 0 || found == pages_.end()) return;
  std::string& pages = *map.mutable_kept() = make_bits(kSliceEntries);
  for (uint32_t last = 0; const Kept& each : found->second) {
    set_bit(pages, raw(each.page) - map.first_page());
    map.add_slot_steps(static_cast<int32_t>(raw(each.slot) - std::exchange(last, raw(each.slot))));
  }
}

}  // namespace caravan
