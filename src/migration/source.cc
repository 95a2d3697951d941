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
  if (kind == Kind::kCommitted && phase_ == Phase::kInDoubt) {
    on_committed(message.committed());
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
    const Status fits = growth_.check_offer(gauge_.pages_per_s(), peer());
    end(fits.ok() ? api::Migration::FITS : api::Migration::REFUSED, message_of(fits));
  }
  if (copying()) hand_over_due();
  if (copying()) give_up_if_stuck();
  if (copying()) give_up_if_etcd_holds_guests();
  if (wants_back()) wake_(Duty::kAttend);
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
  round_won_ = round_confirmed_ = false;
  round_begun_at_ = now();
  for (const GuestIndex guest : round_guests_) guests_[guest].stage = Stage::kInRound;
  wake_(Duty::kAttend);
}

bool Source::needs_registry() const {
  const auto stalls = [&](GuestIndex guest) { return lender_.stalls(guest); };
  return round_awaits_leave() ||
         (phase_ == Phase::kCopying && std::ranges::any_of(not_committed(), stalls));
}

void Source::registry_answered() {
  registry_answered_at_ = now();
  if (copying()) hand_over_due();
}

void Source::give_up_if_etcd_holds_guests() {
  const auto stands_still = [&](GuestIndex guest) {
    return guests_[guest].stage >= Stage::kHandedOver && lender_.stalls(guest);
  };
  if (std::ranges::none_of(not_committed(), stands_still)) all_ran_at_ = now();
  if (now() - std::max(all_ran_at_, registry_answered_at_) <= kRegistryWait) return;
  give_up(fmt::format(
      "{} has no frames to spare for a loan, and its guests stood still for {} while etcd did not "
      "answer both hosts",
      status_.source(), format_duration(kRegistryWait)));
}

void Source::give_leave() {
  if (!round_awaits_leave()) return;
  phase_ = Phase::kInDoubt;
  wire::Leave& leave = *send().mutable_leave();
  leave.set_round(rounds_);
  for (const GuestIndex guest : round_guests_) {
    group_[guest]->notes().migration = round_.id;
    leave.add_guests(raw(guest));
  }
}

void Source::on_abort(const wire::Abort& abort) {
  destination_stopped_ = true;
  if (unconfirmed()) return give_up(abort.reason());
  end(api::Migration::ABORTED, wants_abort_ ? status_.reason() : abort.reason());
  recall_if_safe();
}

std::optional<Outcome> Source::proposal() const {
  if (phase_ != Phase::kInDoubt || !wants_abort_ || round_won_) return std::nullopt;
  return Outcome::kAbort;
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
  if (phase_ != Phase::kInDoubt || round_won_) return;
  if (outcome == Outcome::kAbort) return end(api::Migration::ABORTED, status_.reason());
  round_won_ = true;
  phase_since_ = now();
  for (const GuestIndex guest : round_guests_) {
    guests_[guest].stage = Stage::kKept;
    group_[guest]->notes().committed = true;
  }
  if (round_guests_.empty()) go_on();
  wake_(Duty::kAttend);
}

void Source::on_committed(const wire::Committed& committed) {
  decided(Outcome::kCommit);
  note_tally(committed.tally());
  for (int i = 0; const GuestIndex guest : round_guests_) {
    Guest& state = guests_[guest];
    if (lender_.checkpoint_pages() == 0 || !state.stall) state.stall = now() - state.stopped_at;
    if (i < committed.longest_hold_us_size()) {
      state.stall = std::max<Duration>(*state.stall, committed.longest_hold_us(i++) * 1us);
    }
  }
  confirmed(std::vector(committed.running().begin(), committed.running().end()));
}

void Source::confirmed(std::span<const std::string> arrivals) {
  if (!unconfirmed() || std::exchange(round_confirmed_, true)) return;
  for (const GuestIndex guest : round_guests_) {
    if (std::ranges::count(arrivals, group_[guest]->name()) == 0) continue;
    status_.add_committed_vms(group_[guest]->name());
    settle(guest, false);
  }
  if (count(Stage::kKept) == 0) go_on();
  wake_(Duty::kAttend);
}

bool Source::wants_back() const {
  return unconfirmed() && (round_confirmed_ || now() - phase_since_ > kConfirmationWait);
}

std::vector<std::string> Source::kept() const {
  std::vector<std::string> names;
  for (const GuestIndex guest : round_guests_) {
    if (guests_[guest].stage == Stage::kKept) names.push_back(group_[guest]->name());
  }
  return names;
}

void Source::taken_back(const std::map<std::string, Epoch>& epochs) {
  if (!unconfirmed()) return;
  const size_t unconfirmed_guests = count(Stage::kKept);
  for (const GuestIndex guest : round_guests_) {
    if (guests_[guest].stage != Stage::kKept) continue;
    Vm& vm = *group_[guest];
    if (const auto found = epochs.find(vm.name()); found != epochs.end()) {
      vm.notes().epoch = found->second;
      guests_[guest].stage = Stage::kInRound;
    } else {
      settle(guest, false);
      vm.kill();  // It has been deleted, so there is nowhere to send its clients.
    }
  }
  end(api::Migration::ABORTED,
      fmt::format("{}{} did not confirm that it runs {} of the guests, so {} took them back",
                  wants_abort_ ? status_.reason() + "; " : "", peer(), unconfirmed_guests,
                  status_.source()));
}

// After the destination has confirmed all of a round.
void Source::go_on() {
  if (count(Stage::kSettled) == group_.size()) {
    status_.set_state(api::Migration::COMMITTED);
    status_.clear_reason();
    // In their order, and not that of rounds. A new agent may have found only some of them.
    if (status_.committed_vms_size() == status_.vms_size())
      *status_.mutable_committed_vms() = status_.vms();
    lender_.end();
    phase_ = Phase::kReleasing;
    phase_since_ = now();
    return wake_(Duty::kWork);
  }
  if (wants_abort_) return end(api::Migration::ABORTED, status_.reason());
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
  abort.set_round_committed(round_won_ && std::ranges::any_of(round_.vms, [&](const auto& name) {
                              return std::ranges::count(status_.committed_vms(), name) > 0;
                            }));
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
  finish();
}

void Source::settle(GuestIndex guest, bool stays) {
  Vm& vm = *group_[guest];
  guests_[guest].stage = Stage::kSettled;
  lender_.end(guest);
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
