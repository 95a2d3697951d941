#include "agent/saves/save_loader.h"

#include "migration/save/save_contents.h"

namespace caravan {

Status SaveLoader::admit(size_t guests, size_t chapters, bool templates) {
  RETURN_IF_ERROR(crew_.for_each_unlocked(guests + chapters, [&](size_t i) {
    return i < guests ? reader_.read_image(static_cast<GuestIndex>(i))
                      : reader_.read_chapter(i - guests);
  }));
  wire::Offer offer;
  host_.lock.unlocked([&] { offer = reader_.make_offer(templates); });
  const wire::Accept accept =
      receiver_.emplace(host_.hypervisor, group_, reservation_, offer).link();
  host_.lock.unlocked([&] { reader_.note_linked(offer, accept); });
  RETURN_IF_ERROR(receiver_->check_guests());
  crew_.end_phase("index");
  linked_frames_ = accept.capacity().linked_frames();
  const uint64_t needed = offer.frames() - linked_frames_;
  if (reservation_.grow_to(needed)) return ok();
  return host_.out_of_memory("the save", needed, reservation_.frames());
}

Status SaveLoader::load() {
  audit_.emplace(host_.hypervisor, group_, receiver_->offer().audit_seed());
  for (bool more = true; more; host_.lock.yield()) {
    ASSIGN_OR_RETURN(more, receiver_->place_some());
  }
  receiver_->claim_templates();
  crew_.end_phase("prepare");
  RETURN_IF_ERROR(crew_.repeat(std::bind_front(&SaveLoader::step, this)));
  RETURN_IF_ERROR(crew_.repeat([&](Crew::Buffers&) REQUIRES(host_lock) { return sweep(); }));
  RETURN_IF_ERROR(check());
  crew_.end_phase("read the rest and audit");
  RETURN_IF_ERROR(await_processes(&Execution::booted));
  for (const GuestIndex guest : group_.indexes())
    RETURN_IF_ERROR(group_[guest]->execution().load_state(reader_.state(guest)));
  RETURN_IF_ERROR(await_processes(&Execution::state_loaded));
  receiver_->index_templates();
  crew_.end_phase("processes");
  return ok();
}

// Shares need no page table to land, so they keep the disk busy while the guests are built.
Result<bool> SaveLoader::step(Crew::Buffers& buffers) {
  const bool unread = next_block_ < reader_.blocks();
  const bool readable = unread && (all_built_ || reader_.has_only_shares(next_block_));
  if (next_guest_ < group_.size() && (!readable || reading_ >= crew_.depth())) {
    RETURN_IF_ERROR(build(GuestIndex{next_guest_++}));
  } else if (readable) {
    RETURN_IF_ERROR(land(next_block_++, buffers));
    sweep();
  } else if (unread) {
    host_.lock.nap(1ms);
  } else {
    return sweep();
  }
  return true;
}

Status SaveLoader::build(GuestIndex guest) {
  receiver_->prefault_tables(guest);
  audit_->prepare(guest);
  RETURN_IF_ERROR(host_.hypervisor.launch(group_[guest]));
  Status installed;
  host_.lock.concurrently([&] {
    for (const wire::Map& map : reader_.maps(guest)) installed.Update(receiver_->install(map));
  });
  RETURN_IF_ERROR(installed);
  if (++built_ == group_.size()) {
    for (; receiver_->pins_shares(); host_.lock.yield()) receiver_->unpin_some();
    // No page comes twice, so the audit follows the pages as they land.
    for (const GuestIndex each : group_.indexes()) audit_->begin(each, /*loan=*/1);
    all_built_ = true;
    crew_.end_phase("tables and shares");
  }
  return ok();
}

Status SaveLoader::land(size_t block, Crew::Buffers& buffers) {
  HugePages* const huge_pages = receiver_->mapped_by_kernel() ? nullptr : &huge_pages_;
  Status landed;
  ++reading_;
  host_.lock.concurrently([&, &message = buffers.message] {
    landed = reader_.read_block(block, buffers);
    if (landed.ok()) landed = receiver_->land(message.header.frames(), message.payload, huge_pages);
  });
  --reading_;
  return landed;
}

bool SaveLoader::sweep() {
  return all_built_ &&
         audit_->sweep_some(std::bind_front(&Receiver::unprotect, &*receiver_)).has_value();
}

Status SaveLoader::check() {
  for (const GuestIndex guest : group_.indexes()) {
    receiver_->finish(guest);
    if (audit_->complete(guest) && sum_of(audit_->digests(guest)) == reader_.digest(guest))
      continue;
    // The file has passed its checksums, so the fault is in memory, and another try may do.
    doubts_templates_ = linked_frames_ > 0;
    return error(Code::kInternal, "the audit found that VM {} is not as it was saved",
                 group_[guest]->name());
  }
  return ok();
}

Status SaveLoader::await_processes(bool (Execution::*done)() const) {
  constexpr Duration kPatience = 1min;
  for (const auto& vm : group_) {
    const auto ended = [&] { return !vm->alive() || (vm->execution().*done)(); };
    if (host_.lock.wait_until(ended, kPatience) && vm->alive()) continue;
    const std::string why = vm->execution().last_words();
    return error(Code::kAborted, "the new process of VM {} {}{}{}", vm->name(),
                 vm->alive() ? "does not start" : "has died", why.empty() ? "" : ": ", why);
  }
  return ok();
}

}  // namespace caravan
