#include "migration/lender.h"

#include <algorithm>

#include "migration/policy/checkpoints.h"

namespace caravan {

void Lender::prepare() {
  for (const GuestIndex guest : group_.indexes()) audit_.prepare(guest);
  if (at_end(protocol_.state().commit)) return;
  checkpoint_pages_ = policy::staging_pages(host_.store().room(), kMaxCheckpointPages);
  staging_.grow_to(checkpoint_pages_);
}

Status Lender::receive(const wire::Checkpoints& checkpoints, const Payload& payload) {
  checkpoint_bytes_ += payload.size();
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
      offer_together(std::exchange(staged, {}), payload.pages(first_page, pages));
      first_page += std::exchange(pages, 0);
    }
    ASSIGN_OR_RETURN(staged.emplace_back(), check(checkpoint));
    pages += more;
  }
  offer_together(std::move(staged), payload.pages(first_page, pages));
  return ok();
}

Result<Lender::Staged> Lender::check(const wire::Checkpoints::Checkpoint& checkpoint) const {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(checkpoint.written()));
  ASSIGN_OR_RETURN(const CpuState cpu, from_wire(checkpoint.cpu()));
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

void Lender::offer_together(std::vector<Staged> checkpoints, std::span<const std::byte> bytes) {
  Pins frames(host_.store());
  for (Staged& checkpoint : checkpoints) {
    checkpoint.has_frames = lent(checkpoint.guest);
    for (auto& [page, frame] : checkpoint.pages) {
      if (checkpoint.has_frames) frame = frames.add_new(staging_).value_or(kZeroFrame);
      checkpoint.has_frames = frame != kZeroFrame;
      if (!checkpoint.has_frames) frames.add(kZeroFrame);  // Its bytes are passed over.
    }
  }
  stage(checkpoints, frames, bytes);

  for (const Staged& checkpoint : checkpoints) {
    const GuestIndex guest = checkpoint.guest;
    const bool damaged = checkpoint.has_frames && checkpoint.held != checkpoint.found;
    if (lent(guest) && damaged)
      report(Mismatch::locate(guest, checkpoint.read, checkpoint.held, checkpoint.found));
    if (lent(guest) && (damaged || !checkpoint.has_frames)) source_.tell(protocol::Rejected{guest});
    on_offer_ = &checkpoint;
    source_.tell(protocol::Checkpoint{guest, checkpoint.number});
    on_offer_ = nullptr;
    judge(guest);
  }
  if (!receipts_.checkpoints().empty())
    *source_.send().mutable_applied() = std::exchange(receipts_, {});
}

void Lender::apply_staged() {
  const Staged& checkpoint = *on_offer_;
  for (const auto& [page, frame] : checkpoint.pages) audit_.capture(checkpoint.guest, page);
  group_[checkpoint.guest]->apply_checkpoint(checkpoint.cpu, checkpoint.pages);
  staging_.grow_to(checkpoint_pages_);
  wire::Applied::Checkpoint& receipt = *receipts_.add_checkpoints();
  receipt.set_guest(raw(checkpoint.guest));
  receipt.set_number(checkpoint.number);
  ++applied_;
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
    if (!checkpoint.has_frames) continue;  // Its copy may be gone.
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

Status Lender::receive(GuestIndex guest, const wire::Digests& digests) {
  using namespace protocol::source_loan;
  if (protocol::is<Home, Pausing>(protocol_.loan(guest)) || digests_[guest].match ||
      std::cmp_not_equal(digests.blocks_size(), audit_.blocks(guest))) {
    return protocol_error("digests that were not expected");
  }
  digests_[guest].theirs = digests;
  judge(guest);
  return ok();
}

bool Lender::audit_some() {
  if (protocol_.state().facts.trouble) return false;  // A guest may be running here again.
  const std::optional<Audit::Sweep> sweep = audit_.sweep_some();
  if (!sweep) return false;
  judge(sweep->guest);
  if (audit_.wants_more_threads()) source_.wake(Duty::kWork);
  return true;
}

void Lender::judge(GuestIndex guest) {
  Digests& digests = digests_[guest];
  if (!digests.theirs || !audit_.complete(guest) || protocol_.state().facts.trouble) return;
  const std::optional<Mismatch> mismatch = audit_.compare(guest, *digests.theirs);
  digests = {.match = !mismatch};
  mismatch ? report(*mismatch) : source_.tell(protocol::Audited{guest});
}

void Lender::report(const Mismatch& mismatch) {
  if (std::ranges::count(mismatches_, mismatch.guest, &Mismatch::guest) == 0)
    mismatches_.push_back(mismatch);
  const protocol::Terms& terms = source_.terms();
  const auto [first, last] = std::pair(raw(mismatch.first_page), raw(mismatch.last_page));
  source_.tell(protocol::GiveUp{
      fmt::format("the audit failed: the memory of VM {} differs between {} and {}, {}",
                  terms.name(mismatch.guest), terms.source, terms.destination,
                  first == last ? fmt::format("in page {}", first)
                                : fmt::format("within pages {} to {}", first, last))});
}

}  // namespace caravan
