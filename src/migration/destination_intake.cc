// The Destination, from the Offer to the last digest.

#include <algorithm>

#include "base/units.h"
#include "migration/admission.h"
#include "migration/destination.h"

namespace caravan {
namespace {

bool booted(const std::shared_ptr<Vm>& vm) { return vm->alive() && vm->control().booted; }

}  // namespace

Status Destination::on_offer(const wire::Offer& offer) {
  Status valid = Receiver::validate(offer, host_.store());
  if (valid.ok() && !offer.dry_run() && ticket_.refusal.empty() &&
      !std::ranges::equal(offer.guests(), ticket_.guests, {}, &wire::Offer::Guest::name,
                          &Guest::name)) {
    valid = protocol_error("the offer is not the migration that the registry has");
  }
  if (!valid.ok()) {
    send().mutable_refuse()->set_reason(message_of(valid));
    return valid;
  }
  receiver_ = std::make_unique<Receiver>(host_, group_, reservation_, offer);
  offered_at_ = now();
  wake_(Duty::kWork);
  return ok();
}

void Destination::consider_offer() {
  phase_ = Phase::kAdmitting;
  wire::Accept accept = receiver_->link();
  if (phase_ != Phase::kAdmitting) return;

  const wire::Offer& offer = receiver_->offer();
  wire::Capacity& capacity = *accept.mutable_capacity();
  describe_room(capacity);
  const Status admitted = [&]() -> Status {
    if (!ticket_.refusal.empty()) return error(Code::kFailedPrecondition, "{}", ticket_.refusal);
    ASSIGN_OR_RETURN(const uint64_t frames,
                     admit(offer, capacity, host_.store(), ticket_.destination));
    admitted_frames_ = offer.frames() - std::min(offer.frames(), capacity.linked_frames());
    return offer.dry_run() ? ok() : take_in(frames);
  }();

  if (phase_ > Phase::kBuilding) return;
  if (admitted.ok()) {
    *send().mutable_accept() = std::move(accept);
    return;
  }
  wire::Refuse& refuse = *send().mutable_refuse();
  *refuse.mutable_capacity() = capacity;
  refuse.set_reason(message_of(admitted));
  abort(message_of(admitted));
}

void Destination::describe_room(wire::Capacity& capacity) const {
  constexpr double kLeastSplitsPerS = 0.1;
  capacity.set_free_frames(uint64_t{host_.store().room()} + reservation_.frames());
  for (const auto& [name, vm] : host_.vms()) {
    if (vm->notes().standing != Standing::kResident || vm->splits_per_s() < kLeastSplitsPerS)
      continue;
    // Only a survey would tell how much it shares, so that is taken to be half.
    *capacity.add_residents() =
        growth_of(vm->splits_per_s(), vm->splits(), vm->memory().pages() / 2);
  }
}

Status Destination::take_in(uint64_t frames) {
  const wire::Offer& offer = receiver_->offer();
  CHECK(reservation_.grow_to(frames));
  for (size_t i = 0; const wire::Offer::Guest& offered : offer.guests()) {
    const Guest& known = ticket_.guests[i++];
    ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm,
                     host_.create({known.name, known.id, known.epoch, offered.pages(),
                                   offered.boot(), Standing::kArriving}));
    group_.push_back(vm);
    stages_.push_back(Stage::kArriving);
    vm->supervisor = this;
    vm->busy = fmt::format("in migration {}", ticket_.id);
    vm->notes().migration = ticket_.id;
    vm->set_paused(offered.paused());
    ControlBlock& control = vm->control();
    control.started = true;
    control.prepared = true;
    control.lease_end = Instant{};
    control.exit_at = now() + kOrphanLimit;
  }
  audit_ = std::make_unique<Audit>(host_, group_, offer.audit_seed());
  borrower_.emplace(host_, group_,
                    std::clamp<uint64_t>(offer.max_stall_us(), 1'000, 3'600'000'000) * 1us,
                    offer.audit_seed());
  phase_ = Phase::kBuilding;
  progressed_at_ = now();
  wake_(Duty::kWork);

  for (bool more = true; more && phase_ == Phase::kBuilding; host_.environment().yield()) {
    ASSIGN_OR_RETURN(more, receiver_->place_some());
  }
  return ok();
}

bool Destination::build_some() {
  if (launches_begun_ < group_.size()) {
    launch_next();
  } else if (receiver_->mapped() && receiver_->pins_shares()) {
    receiver_->unpin_some();
  } else {
    return false;
  }
  announce_if_ready();
  return true;
}

void Destination::launch_next() {
  wake_(Duty::kWork);
  const GuestIndex guest{launches_begun_++};
  if (raw(guest) == 0) {
    const FrameStore& store = host_.store();
    host_.environment().unlocked(
        [&, frames = store.used() + store.reserved()] { store.prefault_books(frames); });
  }
  receiver_->prefault_tables(guest);
  audit_->prepare(guest);
  if (phase_ != Phase::kBuilding) return;
  const Status launched = host_.launch(group_[guest]);
  progressed_at_ = now();
  if (!launched.ok()) give_up(message_of(launched));
}

void Destination::announce_if_ready() {
  if (phase_ != Phase::kBuilding || !receiver_->mapped() || receiver_->pins_shares() ||
      !std::ranges::all_of(group_, booted))
    return;
  phase_ = Phase::kReceiving;
  if (heartbeat_.round_trip() > kLongRoundTrip) {
    warm_up_until_ = now() + kWarmUpRoundTrips * heartbeat_.round_trip();
    wake_(Duty::kSendBulk);
  }
  wire::Ready& ready = *send().mutable_ready();
  for (const auto& vm : group_) {
    wire::Ready::Guest& guest = *ready.add_guests();
    guest.set_address(vm->address().pack());
    guest.set_pid(vm->pid());
  }
}

// A slow machine may take any time over a large group, as long as one guest after another boots.
void Destination::give_up_if_stuck() {
  const size_t boots = std::ranges::count_if(group_, booted);
  if (std::exchange(boots_seen_, boots) != boots) progressed_at_ = now();
  if (boots == group_.size() || now() - progressed_at_ <= kStuckLimit) return;
  give_up(fmt::format("guest {} has not booted on {} after {}; see that host's load and guests.log",
                      (*std::ranges::find_if_not(group_, booted))->name(), ticket_.destination,
                      format_duration(kStuckLimit)));
}

Status Destination::on_frames(const Parcel& parcel) {
  std::vector<GuestIndex> woken;
  const auto landed = [&](std::span<const FrameId> frames) {
    woken = fetcher_.landed(frames, now());
    if (huge_pages_.follow(frames, receive_rate_.per_second())) wake_(Duty::kWork);
  };
  RETURN_IF_ERROR(explain(receiver_->land(parcel.message.frames(), parcel.payload, landed)));
  for (const GuestIndex guest : woken) {
    if (receiving() && stages_[guest] != Stage::kCommitted) serve_faults(guest);
  }
  return ok();
}

Status Destination::on_handover(const wire::Handover& handover) {
  // It has given up, and only waits for the round in doubt. It may have missed a Stale meanwhile.
  if (!reason_.empty()) return ok();
  const uint32_t checkpoint_pages = std::min(handover.checkpoint_pages(), kMaxCheckpointPages);
  borrower_->assume_rate(
      std::max(receive_rate_.per_second() / kPageBytes,
               assumed_pages_per_s(receiver_->offer().bandwidth_bits_per_s()) / 4));
  warm_up_until_ = {};
  wire::Running running;
  for (const wire::Handover::Guest& handed : handover.guests()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(handed.guest()));
    ASSIGN_OR_RETURN(const CpuState cpu, from_wire(handed.cpu()));
    if (stages_[guest] != Stage::kArriving) return protocol_error("a guest was handed over twice");
    stages_[guest] = Stage::kHandedOver;
    receiver_->seal(guest);
    audit_->begin(guest);
    group_[guest]->set_cpu(cpu);
    borrower_->borrow(guest, checkpoint_pages);
    group_[guest]->start();
    running.add_guests(raw(guest));
    if (!receiving()) return ok();
  }
  *send().mutable_running() = std::move(running);
  wake_(Duty::kWork);
  return ok();
}

void Destination::serve_faults(GuestIndex guest) {
  Vm& vm = *group_[guest];
  vm.serve_faults([&](PageNumber page, Access access) {
    const FrameId frame = vm.memory().at(page).frame;
    if (host_.store().arena().absent(frame)) {
      fetcher_.wait(guest, page, frame, now());
      return false;
    }
    if (access == Access::kRead) return true;
    audit_->capture(guest, page);
    return vm.allow_write(page, Access::kWrite, reservation_);
  });
  if (fetcher_.has_requests()) wake_(Duty::kSendControl);
  report_if_audited(guest);
  // In doubt, the guest waits for a frame like any resident: the group is about to become one.
  if (vm.waiting_for_memory() && phase_ == Phase::kReceiving) {
    abort(message_of(explain(error(Code::kResourceExhausted, "no frame"))));
  }
}

bool Destination::audit_some() {
  const std::optional<Audit::Sweep> sweep = audit_->sweep_some();
  if (!sweep || !auditing()) return false;
  if (stages_[sweep->guest] == Stage::kCommitted) return true;
  for (uint32_t page = sweep->first_page; page < sweep->end_page; ++page) {
    receiver_->unprotect(sweep->guest, PageNumber{page});
  }
  report_if_audited(sweep->guest);
  if (audit_->wants_more_threads()) wake_(Duty::kWork);
  return true;
}

void Destination::report_if_audited(GuestIndex guest) {
  if (stages_[guest] != Stage::kHandedOver || !audit_->complete(guest)) return;
  stages_[guest] = Stage::kAudited;
  *send(Lane::kBulk).mutable_digests() = audit_->digests(guest);
}

Status Destination::explain(const Status& status) const {
  if (status.code() != Code::kResourceExhausted) return status;
  if (host_.store().short_of_disk()) {
    return error(Code::kResourceExhausted,
                 "the file system of the --store-file on {} is full; make room there",
                 ticket_.destination);
  }
  return error(
      Code::kResourceExhausted,
      "the group outgrew {}: it needed {} at admission, and its growth, then {} a second, has "
      "filled the host's {}; pause the busiest VMs, or choose a host with more room",
      ticket_.destination, format_frames(admitted_frames_),
      format_frames(static_cast<uint64_t>(receiver_->offer().splits_per_s())),
      format_frames(host_.store().capacity()));
}

}  // namespace caravan
