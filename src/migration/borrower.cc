#include "migration/borrower.h"

#include <algorithm>

#include "migration/policy/admission.h"

namespace caravan {
namespace {

// Pages that a guest can dirty past its limit: its client pages, and a step that is under way.
constexpr uint32_t kOvershootPages = 32;
constexpr double kLeastCredit = 16;
constexpr size_t kWorthSendingAtOnce = 64;  // Pages.
// A guest that only reads is checkpointed too: its owner reports its steps, and may resume it.
constexpr Duration kReadersInterval = 100ms;
// The source hashes every page that was read, so a reply must not wait behind many of those.
constexpr uint64_t kManyReads = 128;  // For one checkpoint.
constexpr int kEnoughReads = 1024;    // For one message.

}  // namespace

Borrower::Borrower(Participant& destination, const wire::Offer& offer)
    : destination_(destination),
      bandwidth_bits_per_s_(offer.bandwidth_bits_per_s()),
      max_stall_(std::clamp<uint64_t>(offer.max_stall_us(), 1'000, 3'600'000'000) * 1us),
      audit_seed_(offer.audit_seed()),
      guests_(group_.size()) {}

void Borrower::warm_up() {
  constexpr Duration kLongRoundTrip = 10ms;
  constexpr int kRoundTrips = 8;
  const Duration round_trip = destination_.round_trip();
  if (round_trip > kLongRoundTrip) warm_up_until_ = destination_.now() + kRoundTrips * round_trip;
}

void Borrower::set_limits(uint32_t checkpoint_pages, double pages_per_s) {
  warm_up_until_ = {};
  if (credit_pages_ > 0) return;
  checkpoint_pages_ = std::min(checkpoint_pages, kMaxCheckpointPages);
  const Duration round_trip = destination_.round_trip();
  const double way_here = std::max(pages_per_s, assumed_pages_per_s(bandwidth_bits_per_s_) / 4);
  // A lost packet costs all that is behind it a second round trip.
  const Duration under_way = round_trip * 5 / 2 + max_stall_ / 4;
  credit_pages_ =
      std::max(kLeastCredit, return_pages_per_s(way_here, round_trip) * to_seconds(under_way));
  least_credit_pages_ = std::max(kLeastCredit, credit_pages_ / 10);
}

bool Borrower::can_borrow() const { return checkpoint_pages_ > kOvershootPages; }

void Borrower::borrow(GuestIndex guest) {
  ControlBlock& control = group_[guest]->control();
  control.checkpoints_acknowledged = 0;
  control.hash_seed = audit_seed_;
  control.tracks_reads = true;
  guests_[guest].checkpointed_at = destination_.now();
  guests_[guest].steps_at_checkpoint = control.steps;
  guests_[guest].lent = true;
  lent_.push_back(guest);
  share_credit();
}

void Borrower::review(GuestIndex guest) {
  queue_if_due(guest);
  if (!line_.empty()) destination_.wake(Duty::kSendBulk);
}

void Borrower::review_all() {
  for (const GuestIndex guest : lent_) queue_if_due(guest);
  if (!line_.empty()) destination_.wake(Duty::kSendBulk);
}

void Borrower::queue_if_due(GuestIndex guest) {
  Guest& state = guests_[guest];
  if (!state.lent || state.due_at || !needs_checkpoint(guest)) return;
  state.due_at = destination_.now();
  line_.push_back(guest);
}

bool Borrower::needs_checkpoint(GuestIndex guest) const {
  const ControlBlock& control = group_[guest]->control();
  if (control.checkpoint_wanted > control.checkpoints_taken) return true;
  const Guest& state = guests_[guest];
  const uint64_t dirtied = control.pages_dirtied;
  const Duration waited = destination_.now() - state.checkpointed_at;
  if (dirtied == state.dirtied_at_checkpoint) {
    const uint64_t reads = control.steps - state.steps_at_checkpoint;
    return (reads > 0 && waited >= kReadersInterval) || (reads >= kManyReads && state.sent.empty());
  }
  // Waiting lets writes to one page merge, but the next reply would have to wait for them all.
  return dirtied >= control.dirty_limit || waited >= max_stall_ / 5;
}

bool Borrower::pack(Message& message) {
  constexpr size_t kWarmUpPages = 16;
  if (destination_.now() < warm_up_until_) {
    message.fill_with_padding(kWarmUpPages);
    return true;
  }
  // A message is acknowledged whole, so its first checkpoint waits for its last.
  const auto enough_pages = static_cast<size_t>(std::clamp(credit_pages_ / 8, 16.0, 128.0));
  // After a message the lane asks again, so until it is sent away empty, guests need not ring.
  set_polled(false);
  for (const GuestIndex guest : lent_) queue_if_due(guest);
  wire::Checkpoints& checkpoints = *message.header.mutable_checkpoints();
  Pins frames(host_.store());
  std::vector<std::unique_ptr<Vm::Stop>> stops;
  int reads = 0;
  for (auto next = line_.begin();
       next != line_.end() && frames.size() < enough_pages && reads < kEnoughReads;) {
    const GuestIndex guest = *next;
    std::unique_ptr<Vm::Stop>& stop = guests_[guest].stop;
    if (!stop) stop = std::make_unique<Vm::Stop>(*group_[guest]);
    if (!group_[guest]->stopped()) {
      ++next;  // It is in the middle of a batch, and rings when it has stopped.
      continue;
    }
    next = line_.erase(next);
    stops.push_back(std::move(stop));
    wire::Checkpoints::Checkpoint& checkpoint = *checkpoints.add_checkpoints();
    if (const Status taken = take(guest, checkpoint, frames); !taken.ok()) {
      destination_.give_up_unless(taken);
      return false;
    }
    reads += checkpoint.read_size();
  }
  if (stops.empty()) return false;
  set_polled(true);
  message.can_gather =
      reads < kEnoughReads && frames.size() < std::min(enough_pages, kWorthSendingAtOnce);

  host_.environment().unlocked([&] {
    message.payload.resize(frames.size() * kPageBytes);
    copy_out(host_.store().arena(), frames.frames(), message.payload.bytes());
  });
  return true;
}

void Borrower::set_polled(bool polled) {
  for (const GuestIndex guest : lent_) group_[guest]->control().polled = polled;
}

Status Borrower::take(GuestIndex guest, wire::Checkpoints::Checkpoint& checkpoint, Pins& frames) {
  const Vm& vm = *group_[guest];
  ControlBlock& control = vm.control();
  const ReadSet read_set = vm.region().read_set();
  wire::Pages& written = *checkpoint.mutable_written();
  written.set_guest(raw(guest));
  vm.region().dirty_log().harvest([&](PageNumber page) {
    written.add_pages(raw(page));
    const FrameId frame = vm.memory().at(page).frame;
    frames.add(frame);
    // A write fault marks a page too, and the guest may not have touched it yet.
    read_set.add(page, host_.store().arena().read(frame));
  });
  *checkpoint.mutable_found() =
      to_wire(read_set.take([&](PageNumber page) { checkpoint.add_read(raw(page)); }));
  if (std::cmp_greater(written.pages_size(), checkpoint_pages_)) {
    return error(Code::kInternal, "VM {} wrote past its limit", vm.name());
  }
  const bool holds_reply = control.checkpoint_wanted > control.checkpoints_taken;
  checkpoint.set_number(++control.checkpoints_taken);
  destination_.tell(protocol::Checkpoint{guest, checkpoint.number()});
  *checkpoint.mutable_cpu() = to_wire(control.cpu);

  Guest& state = guests_[guest];
  state.dirtied_at_checkpoint = control.pages_dirtied;
  state.steps_at_checkpoint = control.steps;
  state.checkpointed_at = destination_.now();
  adapt(state.checkpointed_at - *state.due_at);
  state.sent.push_back({checkpoint.number(), state.dirtied_at_checkpoint,
                        *std::exchange(state.due_at, std::nullopt), holds_reply});
  return ok();
}

void Borrower::release(GuestIndex guest) {
  Guest& state = guests_[guest];
  const Unacknowledged checkpoint = state.sent.front();
  state.sent.pop_front();
  state.dirtied_at_acknowledgement = checkpoint.pages_dirtied;
  group_[guest]->control().checkpoints_acknowledged = checkpoint.number;
  if (!checkpoint.holds_reply) return;
  group_[guest]->ring();
  state.longest_hold = std::max(state.longest_hold, destination_.now() - checkpoint.due_at);
}

// The way back may be slower than the way here, or busy. Then checkpoints have to wait in line for
// it, and the credit shrinks. Delay anywhere else is no reason to slow the guests, and nor is a
// line that clears by itself, as after a lost packet. So it goes by the shortest wait in a round
// trip.
void Borrower::adapt(Duration wait_in_line) {
  const Instant now = destination_.now();
  shortest_wait_ = std::min(shortest_wait_, wait_in_line);
  if (now - adapted_at_ < wait_in_line + destination_.round_trip() + 5ms) return;
  adapted_at_ = now;
  if (std::exchange(shortest_wait_, Duration::max()) > max_stall_ / 5) {
    credit_pages_ = std::max(least_credit_pages_, credit_pages_ * 0.9);
  } else if (slowed_ > 0) {
    credit_pages_ *= 1.05;
  }
}

void Borrower::share_credit() {
  if (lent_.empty()) return;
  double left = credit_pages_;
  slowed_ = 0;
  for (const GuestIndex guest : lent_) {
    const ControlBlock& control = group_[guest]->control();
    left -= static_cast<double>(control.pages_dirtied - guests_[guest].dirtied_at_acknowledgement);
    if (control.pages_dirtied >= control.dirty_limit) ++slowed_;
  }
  const double fair = credit_pages_ / static_cast<double>(lent_.size());
  const auto allowed = static_cast<uint64_t>(
      std::clamp<double>(std::max(left / 2, fair), 1, checkpoint_pages_ - kOvershootPages));
  for (const GuestIndex guest : lent_) {
    group_[guest]->set_dirty_limit(guests_[guest].dirtied_at_acknowledgement + allowed);
  }
}

void Borrower::end(GuestIndex guest) {
  Guest& state = guests_[guest];
  state.lent = false;
  std::erase(lent_, guest);
  line_.remove(guest);
  state.stop.reset();
}

Duration Borrower::longest_hold(GuestIndex guest) const {
  const Guest& state = guests_[guest];
  const auto held = std::ranges::find_if(state.sent, &Unacknowledged::holds_reply);
  if (held == state.sent.end()) return state.longest_hold;
  return std::max(state.longest_hold, destination_.now() - held->due_at);
}

}  // namespace caravan
