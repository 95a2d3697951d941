#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "migration/prepared/slots.h"
#include "migration/transfer/message.h"

namespace caravan {

// Follows a host's VMs for a prepared copy, while they run and take commands. Each private page
// and each shared frame has a slot. It holds no references, and never stops or slows a guest.
//
// Invariant: a slot that does not wait was packed with the bytes that its frame has, or that its
// page has unless that is in the dirty log.
//
// Call it with the host's lock.
class Tracker {
 public:
  Tracker(Hypervisor& host, std::set<std::string> excepted);
  Tracker(const Tracker&) = delete;
  Tracker& operator=(const Tracker&) = delete;
  ~Tracker();

  // Takes note of VMs that have come or gone, and of what the others have written.
  void tick();
  // Does a slice of its walks, and returns whether there may be more.
  bool work();
  // Whether every page of every VM has its slot.
  bool complete() const;
  // Lets go of the VMs, and returns tables that are better freed without the lock.
  std::vector<SparseArray<PageNumber, Slot>> close();

  // Template frames that the destination has get no slots, so walks wait for its word on each.
  void ask_about_templates(wire::Feed& feed);
  Status hear_of_template(const wire::Offer::Template& there);

  // Reads these slots' bytes, with the lock released.
  void read(std::span<const uint32_t> slots, Payload& payload);
  // The destination has lost everything. It is not `complete` until every slot waits again.
  void start_again() { unqueued_from_ = 1; }

  // The blocks that VMs have written to their disks have slots too, unless they are left out.
  uint64_t disk_blocks() const;
  bool keeps_disks() const { return keeps_disks_; }
  void leave_disks_out();

  // For a drain, which has emptied the dirty logs itself. First call `catch_up` until it is false.
  bool catch_up(const Vm& vm);
  bool follows(const Vm& vm) const { return guest_of(vm) != nullptr; }
  std::span<const Slot> slots_of(const Vm& vm) const;  // By page.
  Slot slot_of(FrameId frame) const REQUIRES(frames_lock);
  bool starting_again() const { return unqueued_from_.has_value(); }

  Slots& slots() { return slots_; }
  const Slots& slots() const { return slots_; }
  std::vector<const Vm*> vms() const;
  uint64_t pages_dirtied() const { return pages_dirtied_; }

 private:
  class Guest;
  struct Share {
    Slot slot;
    uint32_t generation;
  };
  struct Template {
    std::optional<std::string> there;  // A bit for each page that the destination has.
    std::optional<Slot> first;
  };

  Guest* guest_of(const Vm& vm) const;
  void welcome_new_vms();
  void note_written(Guest& guest, PageNumber page);
  void note_private(Guest& guest, PageNumber page);
  void walk_slice(Guest& guest);
  void note_shared(Guest& guest, PageNumber page, FrameId frame) REQUIRES(frames_lock);
  Slot take_for(FrameId frame) REQUIRES(frames_lock);
  Template& template_at(TemplateSlot slot) REQUIRES(frames_lock);
  bool is_there(FrameId frame) REQUIRES(frames_lock);
  void release_slice(Guest& guest);
  void sweep_slice();
  void requeue_slice();

  Hypervisor& host_;
  FrameStore& store_ = host_.store();
  const std::set<std::string> excepted_;
  Slots slots_{store_.capacity()};
  std::map<uint32_t, std::unique_ptr<Guest>> guests_;  // By number, and so parents first.
  uint32_t next_number_ = Slots::Use::kShared + 1;
  std::set<uint32_t> unfinished_;  // The guests that are to be walked or released.
  SparseArray<FrameId, Share> shares_{store_.capacity() + 1UL};
  std::map<TemplateIdentity, Template> templates_;
  std::pair<TemplateSlot, Template*> last_template_{};  // It holds for one slice.
  bool keeps_disks_ = true;
  bool awaits_templates_ = true;
  uint32_t sweep_cursor_ = 0;
  uint32_t to_sweep_ = 0;
  std::optional<uint32_t> unqueued_from_;
  uint64_t pages_dirtied_ = 0;
};

}  // namespace caravan
