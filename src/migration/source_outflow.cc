// The Source, from the survey to the audit.

#include <algorithm>

#include "base/units.h"
#include "migration/admission.h"
#include "migration/audit_report.h"
#include "migration/source.h"

namespace caravan {

bool Source::work() {
  if (phase_ == Phase::kSurveying) {
    if (!sender_.survey_some()) send_offer();
    return true;
  }
  if (phase_ == Phase::kReleasing) {
    // What is left after this is the host's own housekeeping.
    constexpr Duration kTimeToFree = 20ms;
    if (host_.dismantling() && now() - phase_since_ < kTimeToFree) return host_.tidy_some();
    finish();
  }
  if (!copying()) return false;
  const std::optional<Audit::Sweep> sweep = audit_.sweep_some();
  if (!sweep) return false;
  verify(sweep->guest);
  if (audit_.wants_more_threads()) wake_(Duty::kWork);
  return true;
}

void Source::send_offer() {
  phase_ = Phase::kOffering;
  wire::Offer& offer = *send().mutable_offer();
  sender_.describe(offer);
  for (const GuestIndex guest : group_.indexes())
    guests_[guest].private_pages = sender_.backlog(guest).size();
  // They may have begun to run since the host last looked.
  for (const auto& vm : group_) vm->sample(now());
  growth_.describe(offer);
  offer.set_bandwidth_bits_per_s(options_.bandwidth_bits_per_s());
  offer.set_max_stall_us(max_stall_ / 1us);
  offer.set_audit_seed(audit_seed_);
  offer.set_dry_run(options_.dry_run());
  status_.set_footprint_bytes(sender_.footprint() * kPageBytes);
  status_.set_growth_bytes_per_s(static_cast<uint64_t>(offer.splits_per_s() * kPageBytes));
}

Status Source::on_accept(const wire::Accept& accept) {
  note_capacity(accept.capacity());
  growth_.accepted(accept.capacity());
  admitted_ = true;
  RETURN_IF_ERROR(sender_.accept(accept));
  for (const GuestIndex guest : group_.indexes()) audit_.prepare(guest);
  if (phase_ != Phase::kOffering) return ok();
  phase_ = options_.dry_run() ? Phase::kProbing : Phase::kMapping;
  phase_since_ = now();
  lender_.reserve();
  wake_(Duty::kSendBulk);
  wake_(Duty::kAttend);
  return ok();
}

Status Source::on_ready(const wire::Ready& ready) {
  if (ready.guests_size() != std::ssize(group_))
    return protocol_error("the wrong guests are ready");
  for (const GuestIndex guest : group_.indexes())
    guests_[guest].there = ready.guests(static_cast<int>(raw(guest)));
  phase_ = Phase::kCopying;
  phase_since_ = now();
  harvest();
  hand_over_due();
  wake_(Duty::kSendBulk);
  return ok();
}

void Source::on_pulse(const wire::Pulse& pulse) {
  last_grant_ = heartbeat_.heard_at();
  if (phase_ == Phase::kInDoubt && !pulse.plea().empty()) give_up(tidy_text(pulse.plea()));
  note_tally(pulse.tally());
  gauge_.hear_of_slowed(pulse.tally().guests_slowed(), now());
  if (phase_ == Phase::kProbing ||
      ((phase_ == Phase::kMapping || copying()) && sender_.frames_left() > 0)) {
    gauge_.delivered(std::min(pulse.bytes_received(), bytes_sent_), heartbeat_.round_trip(), now());
  }
  if (pulse.has_room() && phase_ == Phase::kCopying && gauge_.bytes_per_s() &&
      sender_.frames_left() > 0) {
    const Status fits = growth_.check_copy(pulse.room(), gauge_.pages_per_s(), peer());
    if (!fits.ok()) give_up(message_of(fits));
  }
}

void Source::harvest() {
  if (!link_up_) return;
  wire::Stale stale;
  // The first harvest finds all that was written since the survey, and may take several ticks.
  const Instant deadline = now() + 2ms;
  for (size_t left = group_.size(); left > 0 && now() < deadline; --left) {
    const GuestIndex guest{static_cast<uint32_t>(harvests_++ % group_.size())};
    if (guests_[guest].stage == Stage::kHome)
      throttle_.charge(guest, sender_.harvest(guest, stale));
  }
  dirty_rate_.sample(sender_.counts().pages_dirtied, now());
  planner_.update(
      {.link_pages_per_s = gauge_.pages_per_s(),
       .return_pages_per_s = return_pages_per_s(gauge_.pages_per_s(), heartbeat_.round_trip()),
       .checkpoint_pages_per_s = gauge_.checkpoint_pages_per_s(),
       .round_trip = heartbeat_.round_trip(),
       .can_lend = lender_.checkpoint_pages() > 0,
       .loan_strained = gauge_.strained()},
      now());
  if (phase_ == Phase::kProbing) return;
  throttle_.apply(planner_.ration(), now());
  send_stale(std::move(stale));
}

void Source::send_stale(wire::Stale stale) {
  if (stale.pages().empty()) return;
  sender_.stamp(stale);
  *send().mutable_stale() = std::move(stale);
  wake_(Duty::kSendBulk);
}

void Source::hand_over_due() {
  if (wants_abort_) return;
  // Without a loan a guest stands still until etcd has taken the commit.
  const bool may_stop =
      lender_.checkpoint_pages() > 0 || now() - registry_answered_at_ < kRegistryWait / 4;
  for (const GuestIndex guest : may_stop ? planner_.take_due() : std::vector<GuestIndex>{}) {
    guests_[guest].stage = Stage::kStopping;
    guests_[guest].stopped_at = now();
    guests_[guest].stop = std::make_unique<Vm::Stop>(*group_[guest]);
  }

  wire::Stale stale;
  wire::Handover handover;
  for (const GuestIndex guest : group_.indexes()) {
    Vm& vm = *group_[guest];
    Guest& state = guests_[guest];
    if (state.stage != Stage::kStopping || !vm.stopped()) continue;
    state.stage = Stage::kHandedOver;
    vm.notes().standing = Standing::kLent;
    state.stop.reset();
    sender_.harvest(guest, stale);
    audit_.begin(guest);
    lender_.lend(guest);
    planner_.handed_over(guest);

    wire::Handover::Guest& handed = *handover.add_guests();
    handed.set_guest(raw(guest));
    *handed.mutable_cpu() = to_wire(vm.control().cpu);
    vm.control().moved_to = state.there.address();
    vm.ring();
  }
  if (handover.guests().empty()) return;

  send_stale(std::move(stale));
  handover.set_checkpoint_pages(lender_.checkpoint_pages());
  *send().mutable_handover() = std::move(handover);
  wake_(Duty::kWork);
}

void Source::give_up_if_stuck() {
  const std::vector<GuestIndex> stuck = guests_.where([&](const Guest& guest) {
    return guest.stage == Stage::kStopping && now() - guest.stopped_at > kStuckLimit;
  });
  if (stuck.empty()) return;
  const Vm& vm = *group_[stuck.front()];
  give_up(fmt::format("guest {} has not stopped on {} after {}; see whether process {} is frozen",
                      vm.name(), status_.source(), format_duration(kStuckLimit), vm.pid()));
}

bool Source::produce_more(Lane lane, Parcel& parcel) {
  if (lane == Lane::kControl) return copying() && pack_fetched(parcel);
  if (phase_ == Phase::kMapping) return pack_map_or_shares(parcel);
  if (copying()) return pack_bulk(parcel);
  if (phase_ != Phase::kProbing) return false;
  parcel.fill_with_padding(batch_pages());
  return true;
}

// About a millisecond's worth, so that a choice is never far from the wire.
size_t Source::batch_pages() const {
  return std::clamp<size_t>(static_cast<size_t>(gauge_.proven_pages_per_s() / 1000), 4, 512);
}

// The destination takes longer to install a Map than a fast link to carry it. Shares fill the gaps.
bool Source::pack_map_or_shares(Parcel& parcel) {
  constexpr uint32_t kMapsBetweenShares = 3;
  constexpr double kFastPagesPerS = 10'000;
  if (gauge_.pages_per_s() < kFastPagesPerS) return sender_.pack_map(parcel);
  const bool maps_turn = ++parcels_while_mapping_ % (kMapsBetweenShares + 1) != 0;
  if ((maps_turn || sender_.shares_left() == 0) && sender_.pack_map(parcel)) return true;
  Sender::Batch batch(sender_, batch_pages());
  batch.add_shares();
  return batch.pack(parcel) || sender_.pack_map(parcel);
}

bool Source::pack_bulk(Parcel& parcel) {
  hand_over_due();
  Sender::Batch batch(sender_, batch_pages());
  planner_.fill(batch);
  return batch.pack(parcel);
}

Status Source::on_fetch(const wire::Fetch& fetch) {
  for (const wire::Pages& list : fetch.pages()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(list));
    // Each guest has two lines to fault on, but the answer may come by the other lane first.
    if (guests_[guest].stage < Stage::kHandedOver ||
        fetched_.size() + list.pages_size() > 1'000'000) {
      return protocol_error("a fetch that no guest can be waiting for");
    }
    for (const uint32_t number : list.pages()) {
      const PageNumber page{number};
      if (sender_.is_shared(guest, page))
        status_.set_shared_fault_requests(status_.shared_fault_requests() + 1);
      fetched_.emplace_back(guest, page);
      planner_.follow(guest, page);
    }
  }
  wake_(Duty::kSendControl);
  return ok();
}

bool Source::pack_fetched(Parcel& parcel) {
  // Pulses share this lane, so on a slow link it must take no more at a time than bulk would.
  constexpr size_t kMostPages = 24;
  Sender::Batch batch(sender_, std::min(kMostPages, batch_pages()));
  if (planner_.fill_head_start(batch)) wake_(Duty::kSendBulk);
  for (; !fetched_.empty() && !batch.full(); fetched_.pop_front()) {
    batch.add_page(fetched_.front().first, fetched_.front().second);
  }
  return batch.pack(parcel);
}

Status Source::on_running(const wire::Running& running) {
  for (const uint32_t number : running.guests()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(number));
    guests_[guest].stall = now() - guests_[guest].stopped_at;
  }
  return ok();
}

Status Source::on_checkpoints(const Parcel& parcel) {
  gauge_.checkpoints_arrived(parcel.wire_bytes());
  ASSIGN_OR_RETURN(Lender::Receipt receipt,
                   lender_.apply(parcel.message.checkpoints(), parcel.payload));
  for (const Mismatch& mismatch : receipt.refused)
    give_up(report_mismatch(mismatch, sender_, status_));
  wire::Applied& applied = receipt.applied;
  for (const auto& checkpoint : applied.checkpoints()) verify(GuestIndex{checkpoint.guest()});
  if (!applied.checkpoints().empty()) *send().mutable_applied() = std::move(applied);
  return ok();
}

Status Source::on_digests(const wire::Digests& digests) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(digests.guest()));
  if (guests_[guest].stage != Stage::kHandedOver || sender_.backlog(guest).size() > 0 ||
      std::cmp_not_equal(digests.blocks_size(), audit_.blocks(guest))) {
    return protocol_error("digests that were not expected");
  }
  guests_[guest].digests = digests;
  verify(guest);
  return ok();
}

void Source::verify(GuestIndex guest) {
  Guest& state = guests_[guest];
  if (!copying() || state.stage != Stage::kHandedOver || !state.digests ||
      !audit_.complete(guest)) {
    return;
  }
  const Vm& vm = *group_[guest];
  if (const std::optional<Mismatch> mismatch = audit_.compare(guest, *state.digests))
    return give_up(report_mismatch(*mismatch, sender_, status_));
  state.stage = Stage::kVerified;
  status_.set_pages_verified(status_.pages_verified() + vm.memory().pages());
  begin_round_if_due();
}

}  // namespace caravan
