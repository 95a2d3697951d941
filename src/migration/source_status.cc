// The Source, as an operator sees it.

#include <algorithm>

#include "migration/audit_report.h"
#include "migration/source.h"

namespace caravan {

api::Migration::State Source::phase_for_operator() const {
  const size_t away = count_away();
  const bool lent = away > 0 && lender_.checkpoint_pages() > 0;
  switch (phase_) {
    case Phase::kSurveying:
    case Phase::kOffering:
    case Phase::kProbing:
      return api::Migration::ADMITTING;
    case Phase::kMapping:
      return api::Migration::COPYING;
    case Phase::kInDoubt:
      if (round_won_) return api::Migration::UNCONFIRMED;
      // Rounds come and go in the shadow of the copy, unless one is stuck.
      if (wants_abort_ || not_committed().size() == round_guests_.size())
        return api::Migration::COMMITTING;
      [[fallthrough]];
    case Phase::kCopying:
      if (away == not_committed().size() && sender_.frames_left() == 0)
        return api::Migration::AUDITING;
      return lent ? api::Migration::LENT : api::Migration::COPYING;
    case Phase::kReleasing:
      return api::Migration::RELEASING;
    case Phase::kRecalling:
      return admitted_ && !options_.dry_run() ? api::Migration::RELEASING
                                              : api::Migration::ADMITTING;
    case Phase::kDone:
      break;
  }
  return status_.state();
}

api::Migration Source::status() const {
  api::Migration status = status_;
  status.set_state(phase_for_operator());
  status.set_mode(planner_.mode());
  if (admitted_) status.set_strategy(planner_.strategy());
  status.set_seconds(to_seconds(ended_at_.value_or(now()) - started_at_));
  status.set_in_doubt(proposal().has_value());
  if (status.in_doubt()) {
    status.set_reason(fmt::format("in doubt until etcd answers, after: {}", status_.reason()));
  } else if (unconfirmed()) {
    status.set_reason(fmt::format(
        "{1} has not confirmed that it runs {2} of the guests, so {0} keeps their copies, which "
        "may be the only ones, and takes them back unless it does",
        status.source(), status.destination(), count(Stage::kKept)));
  } else if (round_awaits_leave() && now() - round_begun_at_ > kRegistryWait / 2) {
    status.set_reason("waiting for etcd, without which no leave to commit is given");
  }

  name_suspects(status);
  status.set_wire_bytes(bytes_sent_);
  status.set_reverse_wire_bytes(bytes_received_);
  status.set_round_trip_ms(to_milliseconds(heartbeat_.round_trip()));
  status.set_shared_frames_sent(sender_.counts().shares_sent);
  status.set_private_pages_sent(sender_.counts().pages_sent);
  status.set_pages_dirtied(sender_.counts().pages_dirtied);
  status.set_checkpoints(lender_.checkpoints_applied());
  status.set_rate_bytes_per_s(static_cast<uint64_t>(gauge_.bytes_per_s().value_or(0)));
  status.set_dirty_bytes_per_s(static_cast<uint64_t>(dirty_rate_.per_second() * kPageBytes));
  if (phase_ == Phase::kMapping || copying()) {
    status.set_remaining_bytes(sender_.frames_left() * kPageBytes);
    status.set_seconds_left(to_seconds(planner_.time_left()));
    status.set_vms_lent(lender_.checkpoint_pages() > 0 ? count_away() : 0);
    status.set_vms_throttled(throttle_.guests_slowed() + gauge_.guests_slowed());
  }
  if (phase_ >= Phase::kMapping && phase_ <= Phase::kReleasing && (admitted_ || unconfirmed()))
    describe_guests(status);

  std::vector<Duration> stalls;
  for (const Guest& guest : guests_) {
    if (guest.stall) stalls.push_back(*guest.stall);
  }
  std::ranges::sort(stalls);
  status.mutable_stall_ms()->set_median(
      stalls.empty() ? 0 : to_milliseconds(stalls[stalls.size() / 2]));
  status.mutable_stall_ms()->set_max(stalls.empty() ? 0 : to_milliseconds(stalls.back()));
  return status;
}

void Source::describe_guests(api::Migration& status) const {
  using Shown = api::Migration::Guest;
  const auto phase_at = [](Stage stage) {
    if (stage <= Stage::kStopping) return Shown::COPYING;
    if (stage == Stage::kHandedOver) return Shown::HANDED_OVER;
    if (stage <= Stage::kInRound) return Shown::VERIFIED;
    return stage == Stage::kKept ? Shown::KEPT : Shown::SETTLED;
  };
  for (const GuestIndex guest : group_.indexes()) {
    Shown& shown = *status.add_guests();
    shown.set_phase(phase_at(guests_[guest].stage));
    shown.set_private_bytes(guests_[guest].private_pages * kPageBytes);
    if (admitted_) shown.set_remaining_bytes(sender_.backlog(guest).size() * kPageBytes);
  }
  for (const GuestIndex guest : planner_.waiting()) {
    if (guests_[guest].stage == Stage::kHome)
      status.mutable_guests(static_cast<int>(raw(guest)))->set_phase(Shown::WAITING);
  }
}

void Source::locate(const Vm& vm, api::Vm& description) const {
  const Guest& guest = guests_[index_of(vm)];
  if (vm.control().moved_to == 0 || guest.there.pid() == 0) return;
  description.set_address(Endpoint::unpack(guest.there.address()).to_string());
  description.set_pid(guest.there.pid());
}

void Source::note_capacity(const wire::Capacity& capacity) {
  const uint64_t linked = std::min(capacity.linked_frames(), sender_.footprint());
  status_.set_footprint_bytes((sender_.footprint() - linked) * kPageBytes);
  status_.set_linked_bytes(linked * kPageBytes);
  status_.set_destination_free_bytes(capacity.free_frames() * kPageBytes);
}

void Source::note_tally(const wire::Tally& tally) {
  status_.set_shared_frames_resent(tally.shared_frames_resent());
  status_.set_faults(tally.faults());
  status_.set_fault_requests(tally.fault_requests());
  status_.mutable_fault_ms()->set_median(tally.fault_median_us() / 1e3);
  status_.mutable_fault_ms()->set_p99(tally.fault_p99_us() / 1e3);
  status_.mutable_fault_ms()->set_max(tally.fault_max_us() / 1e3);
}

}  // namespace caravan
