#include "control/roll/roll_moves.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <set>

#include "base/ids.h"
#include "base/random.h"
#include "control/client/migrations.h"
#include "control/client/sightings.h"
#include "control/client/unsettled.h"
#include "control/placement/order_status.h"
#include "control/placement/polling.h"
#include "migration/protocol/timing.h"
#include "plan/leg_ids.h"

namespace caravan {
namespace {

using api::Migration;

// A source that only stands still gets this long to hear of a cancel.
constexpr Duration kCancelPatience = 30s;

// The two agents settle it by themselves within this, unless one of them is gone for good.
Duration time_to_settle(const api::MigrationOptions& options) {
  return kAbortPatience +
         (options.has_resume_within_ms() ? options.resume_within_ms() * 1ms : kDefaultResumeWithin);
}

bool is_over(const Migration& status) { return is_final(status) || awaits_operator(status); }

// Whichever leg it names, its order starts no other.
void cancel(const Client& client, const std::string& source, const std::string& id) {
  if (const Result<AgentClient> agent = client.agent(source); agent.ok())
    agent->cancel_migration(id).IgnoreError();
}

}  // namespace

RollMoves::RollMoves(Client client, const api::RollHost& host,
                     const std::atomic<Directive>& directive, Notifier& runner)
    : client_(std::move(client)),
      host_(host.name()),
      directive_(directive),
      runner_(runner),
      id_(host.migration()),
      source_(host.migration_source()),
      ended_(id_.empty()),
      accounted_for_(ended_),
      stored_id_(id_) {}

Status RollMoves::finish_earlier(const api::MigrationOptions& options) {
  if (is_done_with_it()) return ok();
  ASSIGN_OR_RETURN(const Migration status, settle({}, options));
  return account_for(status);
}

// An abort does not say whether the source still has the VMs. While that is not known, the roll
// keeps the migration, and looks again.
Status RollMoves::account_for(const Migration& status) {
  Status safe = check_ended_safely(status);
  std::vector<std::string> unknown;
  if (safe.ok() && status.state() == Migration::ABORTED) {
    const auto sightings = look_for_names(client_, {status.vms().begin(), status.vms().end()});
    if (!sightings.ok()) unknown.assign(status.vms().begin(), status.vms().end());
    std::vector<std::string> lost;
    for (const Sighting& each : sightings.value_or(std::vector<Sighting>())) {
      if (each.vm.host() != status.source()) continue;
      if (each.vm.state() == api::Vm::LOST) lost.push_back(each.vm.name());
      if (each.vm.state() == api::Vm::UNKNOWN) unknown.push_back(each.vm.name());
    }
    if (!lost.empty()) {
      unknown.clear();
      safe = error(Code::kDataLoss, "VMs of migration {} were lost on {}: {}", status.id(),
                   status.source(), fmt::join(lost, ", "));
    }
  }
  const MutexLock lock(mutex_);
  if (!leg_number(id_, status.id())) return safe;
  accounted_for_ = unknown.empty();
  unknown_vms_ = std::move(unknown);
  return safe;
}

Status RollMoves::check_accounted_for() const {
  const MutexLock lock(mutex_);
  if (accounted_for_ || unknown_vms_.empty()) return ok();
  return unsettled(source_,
                   fmt::format("migration {0} has aborted, and it is not known whether {1} "
                               "still has its VMs; see `caravan vm list --host {1}`: {2}",
                               id_, source_, fmt::join(unknown_vms_, ", ")));
}

Status RollMoves::carry_out(Wish wish,
                            const std::function<Status(const api::DrainOrder&)>& prepare) {
  const api::MigrationOptions& options = wish.order.options();
  wish.given_up = given_up_for(options);
  wish.before_sending = [&](const api::DrainOrder& order) {
    RETURN_IF_ERROR(prepare(order));
    return announce(wish.source, order.id(), options);
  };
  // It has the turns that later legs may need.
  const Result<GivenOrder> given = give_order(client_, wish);
  return conclude(given.ok() ? Result<api::Drain>(given->drain) : given.status(), options);
}

Status RollMoves::carry_out(const std::string& source, const api::StartMigrationRequest& request) {
  const api::MigrationOptions& options = request.options();
  const BeforeStart before_start = [&](api::StartMigrationRequest& offer) {
    offer.set_id(migration_id(fresh_seed()));
    return announce(source, offer.id(), options);
  };
  const Result<Migration> started = start_migration(
      client_, source, request, /*ignore_rules=*/false, given_up_for(options), before_start);
  return conclude(started.ok() ? Result<api::Drain>(drain_of(*started)) : started.status(),
                  options);
}

GivenUp RollMoves::given_up_for(const api::MigrationOptions& options) const {
  return [this, deadline = time_limit_for(options)] {
    return directive_ != Directive::kGoOn || (deadline && Clock::now() > *deadline);
  };
}

Status RollMoves::conclude(const Result<api::Drain>& started,
                           const api::MigrationOptions& options) {
  MutexLock lock(mutex_);
  const bool announced = started.ok() && started->id() == id_;
  lock.unlock();
  Result<Migration> status =
      started.ok() ? Result<Migration>(sum_up(*started, host_)) : started.status();
  if (announced) {
    status = settle(*started, options);
  } else if (!has_seen_the_end()) {
    // Whatever went wrong afterwards, that one may have begun.
    ASSIGN_OR_RETURN(const Migration latest, settle({}, options));
    if (verdict_on(latest) != Resolution::kRefused) status = latest;
  }
  RETURN_IF_ERROR(status.status());
  RETURN_IF_ERROR(account_for(*status));
  const Resolution verdict = verdict_on(*status);
  if (verdict == Resolution::kDone) return ok();
  if (verdict == Resolution::kDamaged) {
    return error(Code::kAborted, "VMs of migration {} were revived or discarded", status->id());
  }
  return error(verdict == Resolution::kAborted ? Code::kAborted : Code::kFailedPrecondition,
               "migration {} did not commit: {}", status->id(), status->reason());
}

// A migration is opened before its destination looks at its own cordon, so one that is not open by
// now will be refused.
Status RollMoves::await_quiet(const api::MigrationOptions& options) {
  const absl::Cleanup unsay = [this] { say(""); };
  std::set<std::string> followed;
  Instant closed_by = Clock::now() + kAbortPatience;
  for (Poll poll; is_wanted(Whose::kAnothers); poll.pause()) {
    auto open = client_.registry().open_migrations_of(host_);
    if (absl::IsUnavailable(open.status())) continue;
    RETURN_IF_ERROR(open.status());
    bool closing = false;
    for (const MigrationEntry& entry : *open) {
      const Migration& known = entry.record.status();
      const bool outbound = known.source() == host_;
      // Such a record is open only for the sake of the copies on its source.
      if (!outbound && entry.account.state == Migration::ABORTED && !entry.account.left_out.empty())
        continue;
      closing = closing || !entry.ending;
      if (is_round(known.id()) || !followed.insert(known.id()).second) continue;
      ASSIGN_OR_RETURN(Migration status, look_up(known, Whose::kAnothers));
      if (!is_over(status)) say(fmt::format("it waits for migration {}", known.id()));
      ASSIGN_OR_RETURN(status, see_through(status, Whose::kAnothers, options));
      // Once it is decided, a destination's own agent can say what it has.
      const bool in_the_way = outbound ? !is_final(status) || !status.quarantined_vms().empty()
                                       : !is_over(status) && !entry.outcome;
      if (in_the_way) return check_ended_safely(status);
      closed_by = Clock::now() + kAbortPatience;
    }
    if (!closing || Clock::now() > closed_by) return ok();
  }
  return called_off();
}

// The write that stores the id also shows that this runner is still in charge.
Status RollMoves::announce(const std::string& source, const std::string& id,
                           const api::MigrationOptions& options) {
  RETURN_IF_ERROR(finish_earlier(options));
  if (directive_ != Directive::kGoOn) return called_off();
  MutexLock lock(mutex_);
  id_ = id;
  source_ = source;
  ended_ = accounted_for_ = false;
  runner_.signal();
  while (stored_id_ != id_ && directive_ != Directive::kLeave) {
    lock.unlock();
    stored_.wait(100ms);
    lock.lock();
  }
  return directive_ == Directive::kGoOn ? ok() : called_off();
}

// Follows the latest order from that status, if it has one, and gives the sum of its legs. Once it
// returns that, no further leg starts.
Result<Migration> RollMoves::settle(api::Drain order, const api::MigrationOptions& options) {
  MutexLock lock(mutex_);
  const std::string source = source_;
  order.set_id(id_);
  lock.unlock();
  // So a runner that takes over follows them even while their agent is silent.
  if (!order.placed() && order.legs().empty())
    add_recorded_legs(client_, source, order).IgnoreError();
  std::map<std::string, Migration> followed;
  for (Poll poll;; poll.pause()) {
    for (Migration& leg : *order.mutable_legs()) {
      if (!is_over(leg) && !followed.contains(leg.id())) {
        ASSIGN_OR_RETURN(followed[leg.id()], see_through(leg, Whose::kOwn, options));
        poll = {};
      }
      if (!is_final(leg) && followed.contains(leg.id())) leg = followed.at(leg.id());
    }
    if (order.last_leg_started()) break;
    const bool stuck = !std::ranges::all_of(order.legs(), [](auto& leg) { return is_final(leg); });
    if (directive_ == Directive::kCancel) cancel(client_, source, order.id());
    ASSIGN_OR_RETURN(order, look_up(order, source, /*calls_off=*/stuck));
  }
  for (const Migration& leg : order.legs()) {
    if (leg.state() != Migration::REFUSED) destinations_.insert(leg.destination());
  }
  Migration whole = sum_up(order, source);
  lock.lock();
  ended_ = is_final(whole);
  accounted_for_ = whole.state() != Migration::ABORTED;
  return whole;
}

// A silent agent is waited for while the registry hears it. After that it must start nothing that
// the roll's limits do not count.
Result<api::Drain> RollMoves::look_up(const api::Drain& known, const std::string& source,
                                      bool calls_off) const {
  const Instant began = Clock::now();
  for (Poll poll; is_wanted(Whose::kOwn); poll.pause()) {
    const Result<AgentClient> agent = client_.agent(source);
    Result<api::Drain> now = agent.ok() ? refresh_order(client_, *agent, known) : agent.status();
    if (now.ok() && !calls_off) return now;
    if (!calls_off && directive_ == Directive::kGoOn && Clock::now() - began < kCancelPatience &&
        client_.registry().is_alive(source).value_or(true))
      continue;
    now = call_off_order(client_, source, now.value_or(known), "the roll has called it off");
    if (!absl::IsUnavailable(now.status())) return now;
  }
  return called_off();
}

// Where a command would stop and say that it is unsettled, a roll says so too. But it waits on
// while there is a reason to expect an end, since its limits count the host until then.
Result<Migration> RollMoves::see_through(Migration status, Whose whose,
                                         const api::MigrationOptions& options) {
  const absl::Cleanup unsay = [this] { say(""); };
  Patience patience{time_limit_for(options)};
  std::optional<Instant> cancelled;
  Instant next_cancel;
  const auto is_patient = [&] { return !cancelled || Clock::now() - *cancelled < kCancelPatience; };
  const auto on_status = [&](const Migration& latest) {
    if (!is_wanted(whose)) return false;
    if (directive_ == Directive::kCancel && !is_final(latest) && Clock::now() >= next_cancel) {
      if (!cancelled) cancelled = Clock::now();
      cancel(client_, latest.source(), latest.id());
      next_cancel = Clock::now() + 1s;
    }
    return is_patient();
  };
  for (Poll poll; !is_over(status); poll.pause()) {
    status = await_end(client_, status, patience, on_status);
    if (is_over(status)) break;
    ASSIGN_OR_RETURN(status, look_up(status, whose));
    if (is_over(status) || !is_patient()) break;
    const bool overdue = patience.deadline && Clock::now() > *patience.deadline;
    if (overdue && status.state() != Migration::RELEASING) break;
    if (status.state() == Migration::UNCONFIRMED) {
      if (patience.for_confirmation != kConfirmationPatience) break;
      patience.for_confirmation = time_to_settle(options);
    } else if (status.state() == Migration::UNKNOWN &&
               !client_.registry().is_alive(status.source()).value_or(true)) {
      break;
    }
    say(message_of(check_ended_safely(status)));
  }
  return status;
}

// A silent registry says nothing of a migration, so it is waited for.
Result<Migration> RollMoves::look_up(const Migration& known, Whose whose) const {
  for (Poll poll; is_wanted(whose); poll.pause()) {
    Result<Migration> status = whose == Whose::kOwn
                                   ? show_or_forestall(client_, known.id(), known.source())
                                   : show_migration(client_, known.id());
    if (!absl::IsUnavailable(status.status())) return status;
  }
  return called_off();
}

bool RollMoves::is_wanted(Whose whose) const {
  return whose == Whose::kOwn ? directive_ != Directive::kLeave : directive_ == Directive::kGoOn;
}

void RollMoves::say(const std::string& waits_for) {
  const MutexLock lock(mutex_);
  waits_for_ = waits_for;
}

bool RollMoves::write_to(api::RollHost& host) const {
  const MutexLock lock(mutex_);
  const bool news = host.migration() != id_ || host.waits_for() != waits_for_;
  host.set_migration(id_);
  host.set_migration_source(source_);
  host.set_waits_for(waits_for_);
  return news;
}

void RollMoves::note_stored(const api::RollHost& host) {
  const MutexLock lock(mutex_);
  if (std::exchange(stored_id_, host.migration()) != host.migration()) stored_.signal();
}

bool RollMoves::has_seen_the_end() const {
  const MutexLock lock(mutex_);
  return ended_;
}

bool RollMoves::is_done_with_it() const {
  const MutexLock lock(mutex_);
  return ended_ && accounted_for_;
}

}  // namespace caravan
