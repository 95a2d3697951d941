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
  // As many as there are frames for are staged together, so that the lock is released only once.
  std::vector<Staged> staged;
  size_t first_page = 0;
  size_t pages = 0;
  for (const wire::Checkpoints::Checkpoint& checkpoint : checkpoints.checkpoints()) {
    const size_t more = checkpoint.written().pages_size();
    if (more > checkpoint_pages_ || (first_page + pages + more) * kPageBytes > payload.size()) {
      return protocol_error("a checkpoint of {} pages does not fit", more);
    }
    if (pages + more > staging_.frames()) {
      apply_together(std::exchange(staged, {}), payload.pages(first_page, pages), applied);
      first_page += std::exchange(pages, 0);
    }
    ASSIGN_OR_RETURN(staged.emplace_back(), check(checkpoint));
    pages += more;
  }
  apply_together(std::move(staged), payload.pages(first_page, pages), applied);
  return ok();
}

Result<Lender::Staged> Lender::check(const wire::Checkpoints::Checkpoint& checkpoint) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(checkpoint.written()));
  ASSIGN_OR_RETURN(const CpuState cpu, from_wire(checkpoint.cpu()));
  Guest& state = guests_[guest];
  if (!state.lent || checkpoint.number() != ++state.last_checkpoint) {
    return protocol_error("checkpoint {} is out of turn", checkpoint.number());
  }
  Staged staged{guest, checkpoint.number(), cpu};
  for (const uint32_t page : checkpoint.written().pages())
    staged.pages.push_back({PageNumber{page}, kZeroFrame});
  return staged;
}

void Lender::apply_together(std::vector<Staged> checkpoints, std::span<const std::byte> bytes,
                            wire::Applied& applied) {
  Pins frames(host_.store());
  for (Staged& checkpoint : checkpoints) {
    bool& ended = guests_[checkpoint.guest].ended;
    for (auto& [page, frame] : checkpoint.pages) {
      if (!ended) frame = frames.add_new(staging_).value_or(kZeroFrame);
      ended = frame == kZeroFrame;
      if (ended) frames.add(kZeroFrame);  // Its bytes are passed over.
    }
  }
  if (frames.size() > 0) {
    host_.environment().unlocked([&] { copy_in(host_.store().arena(), frames.frames(), bytes); });
  }

  for (const Staged& checkpoint : checkpoints) {
    if (guests_[checkpoint.guest].ended) continue;
    for (const auto& [page, frame] : checkpoint.pages) audit_.capture(checkpoint.guest, page);
    group_[checkpoint.guest]->apply_checkpoint(checkpoint.cpu, checkpoint.pages);
    staging_.grow_to(checkpoint_pages_);
    wire::Applied::Checkpoint& receipt = *applied.add_checkpoints();
    receipt.set_guest(raw(checkpoint.guest));
    receipt.set_number(checkpoint.number);
    ++applied_;
  }
}

}  // namespace caravan
