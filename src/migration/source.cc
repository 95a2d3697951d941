#include "migration/source.h"

#include <algorithm>

#include "base/units.h"
#include "migration/admission.h"

namespace caravan {
namespace {

constexpr Duration kDefaultMaxStall = 50ms;

}  // namespace

Source::Source(Hypervisor& host, Order order, Group group, Wake wake)
    : Party(host, std::move(wake), std::move(group)),
      options_(std::move(order.options)),
      max_stall_(options_.max_stall_us() > 0 ? options_.max_stall_us() * 1us : kDefaultMaxStall),
      audit_seed_(order.seed),
      status_(std::move(order.status)),
      guests_(group_.size()),
      sender_(host, group_, !options_.no_sharing()),
      audit_(host, group_, audit_seed_),
      lender_(host, group_, audit_),
      planner_(options_, max_stall_, group_, sender_),
      throttle_(group_) {
  for (const auto& vm : group_) {
    vm->supervisor = this;
    vm->busy = fmt::format("in migration {}", status_.id());
    vm->notes().migration = status_.id();
    status_.set_unshared_bytes(status_.unshared_bytes() + vm->memory().pages() * kPageBytes);
  }
  if (order.recovered) recover();
}

void Source::recover() {
  begin_round(status_.id(), 0, group_.all());
  for (const GuestIndex guest : round_guests_) {
    if (group_[guest]->notes().standing == Standing::kLent) guests_[guest].stage = Stage::kInRound;
  }
  phase_ = Phase::kInDoubt;
  link_up_ = false;
  // Every round has committed, and those have been taken up on their own.
  if (group_.empty() && status_.committed_vms_size() == status_.vms_size()) return go_on();
  give_up(fmt::format("the agent on {} restarted", status_.source()));
}

Source::~Source() {
  for (const auto& vm : group_) {
    if (vm->supervisor == this) vm->supervisor = nullptr;
  }
}

Status Source::handle(Lane lane, const Parcel& parcel) {
  using Kind = wire::Message::KindCase;
  const wire::Message& message = parcel.message;
  const Kind kind = message.kind_case();
  if (kind == Kind::kPadding) return ok();
  if ((lane == Lane::kBulk) != (kind == Kind::kCheckpoints || kind == Kind::kDigests)) {
    return protocol_error("message {} is on the wrong lane", static_cast<int>(kind));
  }

  if (kind == Kind::kAbort) {
    on_abort(message.abort());
    return ok();
  }
  if (kind == Kind::kCommitted && (phase_ == Phase::kInDoubt || count(Stage::kKept) > 0)) {
    on_committed(message.committed());
    return ok();
  }
  // The destination may be in doubt of a commit that this host has seen.
  if (kind == Kind::kHandBack &&
      (phase_ == Phase::kInDoubt || (keeping() && kept().size() == round_guests_.size()))) {
    on_hand_back();
    return ok();
  }
  if (phase_ > Phase::kInDoubt) return ok();

  if (kind == Kind::kPulse) {
    on_pulse(message.pulse());
    return ok();
  }
  if (phase_ == Phase::kOffering && kind == Kind::kRefuse) {
    note_capacity(message.refuse().capacity());
    refuse(message.refuse().reason());
    return ok();
  }
  if (phase_ == Phase::kOffering && kind == Kind::kAccept) return on_accept(message.accept());
  if (phase_ == Phase::kMapping && kind == Kind::kReady) return on_ready(message.ready());
  if (copying()) {
    if (kind == Kind::kFetch) return on_fetch(message.fetch());
    if (kind == Kind::kRunning) return on_running(message.running());
    if (kind == Kind::kCheckpoints) return on_checkpoints(parcel);
    if (kind == Kind::kDigests) return on_digests(message.digests());
  }
  return protocol_error("message {} came out of turn", static_cast<int>(kind));
}

void Source::on_tick() {
  constexpr Duration kProbeTime = 600ms;
  // Each pulse grants a lease, so they stop with the migration.
  if (link_up_ && phase_ <= Phase::kInDoubt) send_pulse();
  if (const Duration limit = options_.timeout_ms() * 1ms;
      limit > 0ms && now() - started_at_ > limit) {
    give_up(fmt::format("timed out after {}", format_duration(limit)));
  }

  if (phase_ == Phase::kProbing || copying()) harvest();
  if (phase_ == Phase::kProbing &&
      now() - phase_since_ > kProbeTime + 4 * heartbeat_.round_trip()) {
    status_.set_seconds_left(to_seconds(planner_.time_left()));
    end(api::Migration::FITS, "");
  }
  if (copying()) hand_over_due();
  if (copying()) give_up_if_stuck();
  if (phase_ == Phase::kRecalling) recall_if_safe();
  if (phase_ == Phase::kReleasing) wake_(Duty::kWork);
}

void Source::guest_rang(Vm& vm) {
  if (copying() && guests_[index_of(vm)].stage == Stage::kStopping) hand_over_due();
}

void Source::guest_exited(Vm& vm) {
  // One that was handed over is whole without its process, and is better off where it is.
  if (guests_[index_of(vm)].stage >= Stage::kHandedOver) return;
  give_up(fmt::format("the process of guest {} died on {}", vm.name(), status_.source()));
}

void Source::begin_round_if_due() {
  const size_t verified = count(Stage::kVerified);
  if (phase_ != Phase::kCopying || count(Stage::kInRound) > 0 ||
      verified < (options_.commit_each() ? 1 : group_.size()))
    return;
  if (options_.commit_each()) ++rounds_;
  begin_round(status_.id(), rounds_,
              guests_.where([](const Guest& guest) { return guest.stage == Stage::kVerified; }));
  round_committed_ = false;
  for (const GuestIndex guest : round_guests_) guests_[guest].stage = Stage::kInRound;
  if (!options_.commit_each()) give_leave();
  wake_(Duty::kAttend);
}

void Source::round_recorded() {
  if (round_needs_record()) give_leave();
}

void Source::give_leave() {
  phase_ = Phase::kInDoubt;
  wire::Leave& leave = *send().mutable_leave();
  leave.set_round(rounds_);
  for (const GuestIndex guest : round_guests_) {
    group_[guest]->notes().migration = round_.id;
    leave.add_guests(raw(guest));
  }
}

void Source::on_abort(const wire::Abort& abort) {
  if (abort.handed_back()) {
    destination_stopped_ = handed_back_ = true;
    wake_(Duty::kAttend);
    return give_up(reason_for_giving_way(peer()));
  }
  if (keeping()) return;
  destination_stopped_ = true;
  end(api::Migration::ABORTED, wants_abort_ ? status_.reason() : abort.reason());
  recall_if_safe();
}

void Source::on_hand_back() {
  give_up(reason_for_giving_way(peer()));
  send().mutable_hand_back();
}

std::optional<Outcome> Source::proposal() const {
  return phase_ == Phase::kInDoubt && wants_abort_ ? std::optional(Outcome::kAbort) : std::nullopt;
}

void Source::give_up(const std::string& reason) {
  if (phase_ < Phase::kInDoubt) end(api::Migration::ABORTED, reason);
  if (phase_ == Phase::kInDoubt && !std::exchange(wants_abort_, true)) {
    status_.set_reason(reason);
    wake_(Duty::kAttend);
  }
  if (phase_ == Phase::kRecalling) recall_if_safe();
}

void Source::refuse(const std::string& reason) {
  if (!admitted_) end(api::Migration::REFUSED, reason);
}

void Source::decided(Outcome outcome) {
  if (phase_ != Phase::kInDoubt) return;
  if (outcome == Outcome::kAbort) return end(api::Migration::ABORTED, status_.reason());
  keep_round();
  go_on();
}

void Source::keep_round() {
  round_committed_ = true;
  for (const GuestIndex guest : round_guests_) {
    guests_[guest].stage = Stage::kKept;
    group_[guest]->notes().committed = true;
    lender_.end(guest);
    status_.add_committed_vms(group_[guest]->name());
  }
}

void Source::on_committed(const wire::Committed& committed) {
  const bool news = phase_ == Phase::kInDoubt;
  if (news) keep_round();
  note_tally(committed.tally());
  for (int i = 0; const GuestIndex guest : round_guests_) {
    Guest& state = guests_[guest];
    if (lender_.checkpoint_pages() == 0 || !state.stall) state.stall = now() - state.stopped_at;
    if (i < committed.longest_hold_us_size()) {
      state.stall = std::max<Duration>(*state.stall, committed.longest_hold_us(i++) * 1us);
    }
  }
  release(std::vector(committed.running().begin(), committed.running().end()));
  if (news) go_on();
}

// After a round has committed.
void Source::go_on() {
  wake_(Duty::kAttend);
  if (count(Stage::kKept) + count(Stage::kSettled) == group_.size()) {
    status_.set_state(api::Migration::COMMITTED);
    status_.clear_reason();
    *status_.mutable_committed_vms() = status_.vms();
    lender_.end();
    return await_confirmation();
  }
  if (wants_abort_) return end(api::Migration::ABORTED, status_.reason());
  if (count(Stage::kKept) > 0)
    return end(api::Migration::ABORTED, fmt::format("a guest died on {} as it committed", peer()));
  phase_ = Phase::kCopying;
  begin_round_if_due();
}

void Source::end(api::Migration::State state, const std::string& reason) {
  if (phase_ > Phase::kInDoubt) return;
  phase_ = Phase::kRecalling;
  phase_since_ = now();
  status_.set_reason(tidy_text(reason));
  wire::Abort& abort = *send().mutable_abort();
  abort.set_reason(status_.reason());
  abort.set_round_committed(round_committed_);
  status_.set_state(state);
  lender_.end();
  for (const GuestIndex guest : not_committed()) {
    // Clients may as well wait here as be sent to a host that has lost.
    group_[guest]->control().moved_to = 0;
    group_[guest]->set_dirty_limit(ControlBlock::kUnlimited);
    guests_[guest].stop.reset();
  }
  recall_if_safe();
}

void Source::recall_if_safe() {
  if (phase_ != Phase::kRecalling) return;
  if (!lease_over() && count_away() > 0) return;
  for (const GuestIndex guest : not_committed()) {
    if (group_[guest]->notes().standing == Standing::kLent) group_[guest]->take_residence();
  }
  // Its word is waited for so that an operator who sees the end finds the destination clean.
  if (!destination_stopped_ && link_up_ && now() - phase_since_ < kSilenceLimit) return;
  for (const GuestIndex guest : not_committed()) settle(guest, true);
  if (status_.committed_vms().empty()) return finish();
  await_confirmation();
}

void Source::await_confirmation() {
  phase_ = Phase::kKeeping;
  phase_since_ = now();
  release({});
}

std::vector<std::shared_ptr<Vm>> Source::kept() const {
  std::vector<std::shared_ptr<Vm>> kept;
  for (const GuestIndex guest : round_guests_) {
    if (guests_[guest].stage == Stage::kKept) kept.push_back(group_[guest]);
  }
  return kept;
}

void Source::release(std::span<const std::string> names) {
  for (const auto& vm : kept()) {
    if (std::ranges::count(names, vm->name()) > 0) settle(index_of(*vm), false);
  }
  if (keeping() && kept().empty()) {
    phase_ = Phase::kReleasing;
    if (handed_back_ && round_committed_) report_round_aborted();
  }
  wake_(Duty::kWork);
}

void Source::report_round_aborted() {
  const auto in_round = [&](const std::string& vm) {
    return std::ranges::count(round_.vms, vm) > 0;
  };
  auto& listed = *status_.mutable_committed_vms();
  listed.erase(std::remove_if(listed.begin(), listed.end(), in_round), listed.end());
  status_.set_state(api::Migration::ABORTED);
  status_.set_reason(reason_for_giving_way(peer()));
}

void Source::reclaim(Vm& vm, Epoch epoch) {
  CHECK(lease_over());
  if (vm.supervisor != this) return;
  vm.notes().epoch = epoch;
  settle(index_of(vm), true);
  release({});
}

void Source::settle(GuestIndex guest, bool stays) {
  Vm& vm = *group_[guest];
  guests_[guest].stage = Stage::kSettled;
  vm.supervisor = nullptr;
  vm.busy.clear();
  if (stays) {
    vm.take_residence();
    vm.notes().migration = "";
  } else {
    host_.retire(vm);
  }
}

void Source::finish() {
  phase_ = Phase::kDone;
  ended_at_ = now();
  wake_(Duty::kAttend);
}

std::vector<GuestIndex> Source::not_committed() const {
  return guests_.where([](const Guest& guest) { return guest.stage < Stage::kKept; });
}

size_t Source::count_away() const {
  return count(Stage::kHandedOver) + count(Stage::kVerified) + count(Stage::kInRound);
}

size_t Source::count(Stage stage) const {
  return std::ranges::count(guests_, stage, &Guest::stage);
}

}  // namespace caravan
