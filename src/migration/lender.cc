#include "migration/lender.h"

#include <algorithm>

namespace caravan {

void Lender::reserve() {
  constexpr uint32_t kLeastPages = 64;
  // Guests on the source need frames too, so the loan takes at most half of what is free.
  checkpoint_pages_ = std::min(kMaxCheckpointPages, host_.store().room() / 2);
  if (checkpoint_pages_ < kLeastPages) checkpoint_pages_ = 0;
  staging_.grow_to(checkpoint_pages_);
}

void Lender::end() {
  for (Guest& guest : guests_) guest.ended = true;
  staging_.shrink_to(0);
}

Result<Lender::Receipt> Lender::apply(const wire::Checkpoints& checkpoints,
                                      const Payload& payload) {
  Receipt receipt;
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
      apply_together(std::exchange(staged, {}), payload.pages(first_page, pages), receipt);
      first_page += std::exchange(pages, 0);
    }
    ASSIGN_OR_RETURN(staged.emplace_back(), check(checkpoint));
    pages += more;
  }
  apply_together(std::move(staged), payload.pages(first_page, pages), receipt);
  return receipt;
}

Result<Lender::Staged> Lender::check(const wire::Checkpoints::Checkpoint& checkpoint) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(checkpoint.written()));
  ASSIGN_OR_RETURN(const CpuState cpu, from_wire(checkpoint.cpu()));
  Guest& state = guests_[guest];
  if (!state.lent || checkpoint.number() != ++state.last_checkpoint) {
    return protocol_error("checkpoint {} is out of turn", checkpoint.number());
  }
  const std::span read(checkpoint.read().data(), checkpoint.read_size());
  const Digest found = from_wire(checkpoint.found());
  // Rising, so that there cannot be more of them than the guest has pages.
  if (std::ranges::adjacent_find(read, std::greater_equal()) != read.end() ||
      (read.empty() ? found != Digest{} : read.back() >= group_[guest]->memory().pages())) {
    return protocol_error("checkpoint {} has a malformed read set", checkpoint.number());
  }
  Staged staged{guest, checkpoint.number(), cpu, read, found};
  for (const uint32_t page : checkpoint.written().pages())
    staged.pages.push_back({PageNumber{page}, kZeroFrame});
  return staged;
}

void Lender::apply_together(std::vector<Staged> checkpoints, std::span<const std::byte> bytes,
                            Receipt& receipt) {
  Pins frames(host_.store());
  for (Staged& checkpoint : checkpoints) {
    bool& ended = guests_[checkpoint.guest].ended;
    for (auto& [page, frame] : checkpoint.pages) {
      if (!ended) frame = frames.add_new(staging_).value_or(kZeroFrame);
      ended = frame == kZeroFrame;
      if (ended) frames.add(kZeroFrame);  // Its bytes are passed over.
    }
  }
  stage(checkpoints, frames, bytes);

  for (const Staged& checkpoint : checkpoints) {
    if (guests_[checkpoint.guest].ended) continue;
    if (checkpoint.held != checkpoint.found) {
      end(checkpoint.guest);
      receipt.refused.push_back(
          Mismatch::locate(checkpoint.guest, checkpoint.read, checkpoint.held, checkpoint.found));
      continue;
    }
    for (const auto& [page, frame] : checkpoint.pages) audit_.capture(checkpoint.guest, page);
    group_[checkpoint.guest]->apply_checkpoint(checkpoint.cpu, checkpoint.pages);
    staging_.grow_to(checkpoint_pages_);
    wire::Applied::Checkpoint& applied = *receipt.applied.add_checkpoints();
    applied.set_guest(raw(checkpoint.guest));
    applied.set_number(checkpoint.number);
    ++applied_;
  }
}

void Lender::stage(std::span<Staged> checkpoints, const Pins& frames,
                   std::span<const std::byte> bytes) {
  struct Use {
    Digest* held;
    PageNumber page;
    FrameId frame;
    uint64_t hash = 0;
  };
  std::vector<Use> uses;
  for (Staged& checkpoint : checkpoints) {
    if (guests_[checkpoint.guest].ended) continue;  // Its copy may be gone.
    const AddressSpace& memory = group_[checkpoint.guest]->memory();
    for (const uint32_t page : checkpoint.read) {
      const FrameId frame = memory.at(PageNumber{page}).frame;
      host_.store().prefetch(frame);
      audit_.prefetch(frame);
      uses.push_back({&checkpoint.held, PageNumber{page}, frame});
    }
  }

  // A lent guest's frames here are only ever replaced, so each needs hashing once.
  Pins pins(host_.store());
  std::vector<Use> unknown;
  for (const Use& use : uses) {
    if (const std::optional<uint64_t> hash = audit_.recall(use.frame)) {
      use.held->add(use.page, *hash);
    } else {
      pins.add(use.frame);
      unknown.push_back(use);
    }
  }
  if (frames.size() == 0 && unknown.empty()) return;

  host_.environment().unlocked([&] {
    copy_in(host_.store().arena(), frames.frames(), bytes);
    for (Use& use : unknown) use.hash = audit_.hash(use.frame);
  });
  for (const Use& use : unknown) {
    use.held->add(use.page, use.hash);
    audit_.remember(use.frame, use.hash);
  }
}

}  // namespace caravan
