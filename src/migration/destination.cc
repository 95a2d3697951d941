#include "migration/destination.h"

#include <algorithm>
#include <numeric>

#include "base/units.h"
#include "migration/admission.h"

namespace caravan {

Destination::Destination(Hypervisor& host, Ticket ticket, Wake wake)
    : Party(host, std::move(wake)), ticket_(std::move(ticket)) {
  host_.add_tenant(*this);
}

Destination::Destination(Hypervisor& host, Ticket ticket, Wake wake, Group adopted)
    : Destination(host, std::move(ticket), std::move(wake)) {
  group_ = std::move(adopted);
  stages_.resize(group_.size(), Stage::kInRound);
  begin_round(ticket_.id, 0, group_.all());
  for (const auto& vm : group_) {
    vm->supervisor = this;
    vm->busy = fmt::format("in migration {}", ticket_.id);
  }
  phase_ = Phase::kInDoubt;
  link_up_ = false;

  reason_ = fmt::format("the agent on {} restarted", ticket_.destination);
}

Destination::~Destination() {
  host_.remove_tenant(*this);
  for (const auto& vm : group_) {
    if (vm->supervisor == this) vm->supervisor = nullptr;
  }
}

Status Destination::handle(Lane lane, const Parcel& parcel) {
  using Kind = wire::Message::KindCase;
  const wire::Message& message = parcel.message;
  const Kind kind = message.kind_case();
  if (phase_ > Phase::kConfirming || kind == Kind::kPadding) return ok();
  if (lane == Lane::kBulk && kind != Kind::kFrames && kind != Kind::kMap) {
    return protocol_error("message {} is on the wrong lane", static_cast<int>(kind));
  }

  if (kind == Kind::kPulse) {
    if (borrower_) borrower_->renew(heartbeat_.echoed() + kLease, heartbeat_.round_trip());
    return ok();
  }
  if (kind == Kind::kAbort) {
    on_abort(message.abort());
    return ok();
  }
  if (kind == Kind::kOffer && phase_ == Phase::kWaiting && !receiver_)
    return on_offer(message.offer());
  if (kind == Kind::kMap && phase_ == Phase::kBuilding) {
    RETURN_IF_ERROR(explain(receiver_->install(message.map())));
    if (receiver_->mapped()) wake_(Duty::kWork);
    announce_if_ready();
    return ok();
  }
  if (kind == Kind::kFrames && filling()) return on_frames(parcel);
  if (receiving()) {
    if (kind == Kind::kStale) return explain(receiver_->forget(message.stale()));
    if (kind == Kind::kHandover) return on_handover(message.handover());
    if (kind == Kind::kApplied) return borrower_->acknowledge(message.applied());
    if (kind == Kind::kLeave) return on_leave(message.leave());
  }
  return protocol_error("message {} came out of turn", static_cast<int>(kind));
}

bool Destination::produce_more(Lane lane, Parcel& parcel) {
  if (!receiving()) return false;
  if (lane == Lane::kControl) {
    if (!fetcher_.has_requests()) return false;
    *parcel.message.mutable_fetch() = fetcher_.take_requests();
    return true;
  }
  if (now() < warm_up_until_) {
    parcel.fill_with_padding(kWarmUpPages);
    return true;
  }
  const Result<bool> packed = borrower_->pack(parcel);
  if (!packed.ok()) give_up(message_of(packed.status()));
  return packed.value_or(false);
}

bool Destination::work() {
  // While frames are still being freed, the figures would be those of a moment ago.
  constexpr Duration kPatience = 2s;
  if (phase_ == Phase::kWaiting && receiver_ &&
      (!host_.dismantling() || now() - offered_at_ > kPatience)) {
    consider_offer();
    return true;
  }
  if (phase_ == Phase::kBuilding && build_some()) return true;
  if (filling() && huge_pages_.prepare_some()) {
    wake_(Duty::kWork);
    return true;
  }
  if (phase_ < Phase::kReceiving || !receiver_) return false;

  // Frames that only aborted guests mapped were never audited, so those must be gone first.
  if (!host_.dismantling() && std::exchange(templates_to_index_, false)) {
    tidying_ = true;
    receiver_->index_templates();
    tidying_ = false;
    wake_(Duty::kAttend);
  }
  if (receiver_->pins_shares()) {
    receiver_->unpin_some();
    return true;
  }
  return auditing() ? audit_some() : host_.dismantling() && host_.tidy_some();
}

void Destination::on_tick() {
  if (link_up_) report(send_pulse());
  receive_rate_.sample(bytes_received_, now());
  if (filling()) {
    for (const GuestIndex guest : before(Stage::kInRound))
      group_[guest]->control().exit_at = now() + kOrphanLimit;
  }
  if (phase_ == Phase::kReceiving)
    reservation_.grow_to(headroom(receiver_->offer().splits_per_s()));
  if (phase_ == Phase::kBuilding) give_up_if_stuck();
  if (phase_ == Phase::kCallingRoll) {
    for (const GuestIndex guest : round_guests_) group_[guest]->answer_if_frozen();
    confirm_if_answered();
  }
  if (phase_ == Phase::kStopping) confirm_if_stopped();
  if (receiving() && borrower_ && borrower_->review_all()) wake_(Duty::kSendBulk);
  wake_(Duty::kWork);
}

void Destination::report(wire::Pulse& pulse) {
  if (proposal() == Outcome::kAbort) pulse.set_plea(reason_);
  constexpr Duration kRoomInterval = 500ms;
  tally(*pulse.mutable_tally());
  if (phase_ != Phase::kReceiving || now() - room_reported_at_ < kRoomInterval) return;
  room_reported_at_ = now();
  describe_room(*pulse.mutable_room());
}

void Destination::tally(wire::Tally& tally) const {
  fetcher_.tally(tally);
  if (borrower_) tally.set_guests_slowed(borrower_->guests_slowed());
  if (receiver_) tally.set_shared_frames_resent(receiver_->shares_resent());
}

void Destination::guest_rang(Vm& vm) {
  if (phase_ == Phase::kBuilding) announce_if_ready();
  if (phase_ == Phase::kCallingRoll) confirm_if_answered();
  if (!receiving() || !link_up_) return;
  const GuestIndex guest = index_of(vm);
  if (stages_[guest] == Stage::kArriving) return;
  serve_faults(guest);
  if (receiving() && borrower_->review(guest)) wake_(Duty::kSendBulk);
}

void Destination::guest_exited(Vm& vm) {
  give_up(fmt::format("the process of guest {} died on {}", vm.name(), ticket_.destination));
}

bool Destination::spare_frames() {
  // What the page tables have yet to take is not spare.
  const uint64_t owed =
      phase_ == Phase::kBuilding
          ? admitted_frames_ - std::min(admitted_frames_, reservation_.allocated())
          : 0;
  if (reservation_.frames() <= owed) return false;
  reservation_.shrink_to(std::midpoint<uint64_t>(owed, reservation_.frames()));
  return true;
}

bool Destination::give_way() {
  if (phase_ < Phase::kBuilding || phase_ > Phase::kConfirming || giving_way_) return false;
  give_up(reason_for_giving_way(ticket_.destination));
  if (!receiving()) return true;
  giving_way_ = true;
  end_guests_before(Stage::kInRound);
  return !before(Stage::kInRound).empty();
}

Status Destination::on_leave(const wire::Leave& leave) {
  std::vector<GuestIndex> guests;
  for (const uint32_t number : leave.guests()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(number));
    if (stages_[guest] != Stage::kAudited || (!guests.empty() && guest <= guests.back())) {
      return protocol_error("leave to commit came before the audit");
    }
    // It has exited by itself, or is about to, and the agent has yet to hear of that.
    if (now() >= group_[guest]->control().exit_at.load()) {
      return error(Code::kAborted, "the agent on {} stood still for over {}", ticket_.destination,
                   format_duration(kOrphanLimit));
    }
    guests.push_back(guest);
  }
  const bool in_turn = leave.round() == 0 ? guests.size() == group_.size()
                                          : leave.round() == rounds_ + 1 && !guests.empty();
  if (phase_ != Phase::kReceiving || !in_turn)
    return protocol_error("round {} is out of turn", leave.round());

  rounds_ = leave.round();
  begin_round(ticket_.id, rounds_, std::move(guests));
  for (const GuestIndex guest : round_guests_) {
    stages_[guest] = Stage::kInRound;
    Vm& vm = *group_[guest];
    vm.control().exit_at = kNever;
    vm.notes().migration = round_.id;
    vm.notes().standing = Standing::kInDoubt;
  }
  phase_ = Phase::kInDoubt;
  wake_(Duty::kAttend);
  return ok();
}

std::optional<Outcome> Destination::proposal() const {
  if (phase_ != Phase::kInDoubt) return std::nullopt;
  // These copies may be the only ones, so they are given up only for a source that is there and
  // has a guest that died here.
  const auto died = [&](GuestIndex guest) { return !group_[guest]->alive(); };
  const bool source_has_more = link_up_ && std::ranges::any_of(round_guests_, died);
  return source_has_more ? Outcome::kAbort : Outcome::kCommit;
}

void Destination::give_up(const std::string& reason) {
  if (phase_ < Phase::kInDoubt) abort(reason);
  if (phase_ <= Phase::kConfirming && reason_.empty()) reason_ = reason;
}

void Destination::on_abort(const wire::Abort& message) {
  give_up(message.reason().empty() ? "the source aborted" : message.reason());
  if (message.round_committed()) return decided(Outcome::kCommit);
  if (receiving()) abort(reason_);
}

void Destination::decided(Outcome outcome) {
  if (phase_ != Phase::kInDoubt) return;
  if (outcome == Outcome::kAbort)
    return abort(reason_.empty() ? "the source aborted first" : reason_);
  phase_ = Phase::kCallingRoll;
  roll_called_at_ = now();
  for (const GuestIndex guest : round_guests_) {
    group_[guest]->notes().committed = true;
    group_[guest]->call_roll();
  }
  confirm_if_answered();
}

// One that neither answers nor exits is left out in the end, and so the source keeps its copy.
void Destination::confirm_if_answered() {
  const auto pending = [&](GuestIndex guest) { return group_[guest]->answer_pending(); };
  if (std::ranges::any_of(round_guests_, pending) && now() - roll_called_at_ <= kStuckLimit) return;
  phase_ = Phase::kConfirming;
  wake_(Duty::kAttend);
}

void Destination::abort(const std::string& reason) {
  phase_ = Phase::kStopping;
  reason_ = tidy_text(reason);
  end_guests_before(Stage::kCommitted);
  reservation_.shrink_to(0);
  templates_to_index_ = receiver_ && !committed_vms().empty();
  confirm_if_stopped();
  wake_(Duty::kWork);
}

void Destination::end_guests_before(Stage stage) {
  for (const GuestIndex guest : before(stage)) {
    host_.destroy(*group_[guest]);
    if (receiver_) receiver_->finish(guest);
    if (borrower_) borrower_->end(guest);
  }
}

void Destination::confirm_if_stopped() {
  for (const GuestIndex guest : before(Stage::kCommitted)) {
    if (!group_[guest]->inert()) return;
  }
  phase_ = Phase::kAborted;
  send().mutable_abort()->set_reason(reason_);
  wake_(Duty::kAttend);
}

std::vector<std::string> Destination::survivors() const {
  std::vector<std::string> names;
  for (const GuestIndex guest : round_guests_) {
    if (group_[guest]->answered()) names.push_back(group_[guest]->name());
  }
  return names;
}

std::vector<std::string> Destination::committed_vms() const {
  std::vector<std::string> names;
  for (const GuestIndex guest : group_.indexes()) {
    if (stages_[guest] == Stage::kCommitted) names.push_back(group_[guest]->name());
  }
  return names;
}

void Destination::confirmed(std::span<const std::string> running,
                            std::span<const std::string> deleted) {
  if (!confirming()) return;
  wire::Committed committed;
  committed.mutable_running()->Add(running.begin(), running.end());
  tally(*committed.mutable_tally());
  for (const GuestIndex guest : round_guests_) {
    const std::string& name = group_[guest]->name();
    if (std::ranges::count(running, name) > 0) {
      take_over(guest, std::ranges::count(deleted, name) == 0);
    } else if (reason_.empty()) {
      reason_ =
          fmt::format("guest {} did not live to see its commit on {}", name, ticket_.destination);
    }
    committed.add_longest_hold_us(borrower_ ? borrower_->longest_hold(guest) / 1us : 0);
  }
  *send().mutable_committed() = std::move(committed);

  if (!before(Stage::kCommitted).empty()) {
    phase_ = Phase::kReceiving;
    if (!reason_.empty()) abort(reason_);
    return;
  }
  phase_ = Phase::kCommitted;
  reason_.clear();
  reservation_.shrink_to(0);
  templates_to_index_ = receiver_ != nullptr;
  wake_(Duty::kWork);
}

// From here on the guest is the host's, and this migration must not touch it.
void Destination::take_over(GuestIndex guest, bool runs) {
  Vm& vm = *group_[guest];
  stages_[guest] = Stage::kCommitted;
  if (receiver_) receiver_->finish(guest);
  vm.supervisor = nullptr;
  vm.busy.clear();
  if (runs) {
    vm.take_residence();
    vm.notes().migration = "";
  } else {
    host_.destroy(vm);
  }
  if (borrower_) borrower_->end(guest);
}

bool Destination::finished() const {
  // The source hangs up first, so that the last word is sure to reach it.
  return (phase_ == Phase::kCommitted || phase_ == Phase::kAborted) && !link_up_ &&
         !templates_to_index_ && !tidying_;
}

void Destination::free_books() {
  for (; receiver_ && receiver_->pins_shares(); host_.environment().yield())
    receiver_->unpin_some();
  std::unique_ptr<Receiver> receiver = std::move(receiver_);
  std::unique_ptr<Audit> audit = std::move(audit_);
  host_.environment().unlocked([&] {
    receiver.reset();
    audit.reset();
  });
}

}  // namespace caravan
