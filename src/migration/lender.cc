#include "migration/lender.h"

#include <algorithm>

namespace caravan {

void Lender::reserve() {
  constexpr uint32_t kLeastPages = 64;
  // Guests on the source need frames too, so the loan takes at most half of what is free.
  checkpoint_pages_ = std::min(kMaxCheckpointPages, host_.store().available() / 2);
  if (checkpoint_pages_ < kLeastPages) checkpoint_pages_ = 0;
  staging_.grow_to(checkpoint_pages_);
}

void Lender::end() {
  for (Guest& guest : guests_) guest.ended = true;
  staging_.shrink_to(0);
}

Status Lender::apply(const wire::Checkpoints& checkpoints, const Payload& payload,
                     wire::Applied& applied) {
  size_t next_page = 0;
  for (const wire::Checkpoints::Checkpoint& checkpoint : checkpoints.checkpoints()) {
    const size_t pages = checkpoint.written().pages_size();
    if (pages > checkpoint_pages_ || (next_page + pages) * kPageBytes > payload.size()) {
      return protocol_error("a checkpoint of {} pages does not fit", pages);
    }
    ASSIGN_OR_RETURN(const bool done, apply_one(checkpoint, payload.pages(next_page, pages)));
    next_page += pages;
    if (!done) continue;
    wire::Applied::Checkpoint& receipt = *applied.add_checkpoints();
    receipt.set_guest(checkpoint.written().guest());
    receipt.set_number(checkpoint.number());
    ++applied_;
  }
  return ok();
}

Result<bool> Lender::apply_one(const wire::Checkpoints::Checkpoint& checkpoint,
                               std::span<const std::byte> bytes) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(checkpoint.written()));
  ASSIGN_OR_RETURN(const CpuState cpu, from_wire(checkpoint.cpu()));
  Guest& state = guests_[guest];
  if (!state.lent || checkpoint.number() != ++state.last_checkpoint) {
    return protocol_error("checkpoint {} is out of turn", checkpoint.number());
  }
  if (state.ended) return false;

  Pins staged(host_.store());
  std::vector<Notes::Redo::Page> pages;
  for (const uint32_t page : checkpoint.written().pages()) {
    const std::optional<FrameId> frame = staged.add_new(staging_);
    state.ended = !frame;
    if (state.ended) return false;
    pages.push_back({PageNumber{page}, *frame});
  }
  if (!pages.empty()) {
    host_.environment().unlocked([&] { copy_in(host_.store().arena(), staged.frames(), bytes); });
  }
  if (state.ended) return false;

  for (const auto& [page, frame] : pages) audit_.capture(guest, page);
  group_[guest]->apply_checkpoint(cpu, pages);
  staging_.grow_to(checkpoint_pages_);
  return true;
}

}  // namespace caravan
