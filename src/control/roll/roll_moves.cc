#include "control/roll/roll_moves.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <set>

#include "base/ids.h"
#include "base/random.h"
#include "control/client/migrations.h"
#include "control/client/sightings.h"
#include "control/client/unsettled.h"
#include "control/placement/polling.h"
#include "migration/protocol/timing.h"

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
  ASSIGN_OR_RETURN(const Migration status, settle(options));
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
  if (status.id() != id_) return safe;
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

Status RollMoves::carry_out(const std::string& source, const api::StartMigrationRequest& request,
                            const std::function<Status()>& prepare) {
  const api::MigrationOptions& options = request.options();
  std::string id;
  const GivenUp given_up = [this, deadline = time_limit_for(options)] {
    return directive_ != Directive::kGoOn || (deadline && Clock::now() > *deadline);
  };
  const BeforeStart before_start = [&](api::StartMigrationRequest& offer) {
    RETURN_IF_ERROR(prepare());
    RETURN_IF_ERROR(finish_earlier(options));
    RETURN_IF_ERROR(announce(source, offer));
    id = offer.id();
    return ok();
  };
  Result<Migration> status =
      start_migration(client_, source, request, /*ignore_rules=*/false, given_up, before_start);
  if (status.ok() && status->id() == id) {
    status = see_through(*status, Whose::kOwn, options);
  } else if (!has_seen_the_end()) {
    // Whatever went wrong afterwards, that one may have begun.
    ASSIGN_OR_RETURN(const Migration latest, settle(options));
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
Status RollMoves::announce(const std::string& source, api::StartMigrationRequest& request) {
  if (directive_ != Directive::kGoOn) return called_off();
  request.set_id(migration_id(fresh_seed()));
  request.set_cordoned(true);
  MutexLock lock(mutex_);
  id_ = request.id();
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

Result<Migration> RollMoves::settle(const api::MigrationOptions& options) {
  Migration known;
  {
    const MutexLock lock(mutex_);
    known.set_id(id_);
    known.set_source(source_);
  }
  ASSIGN_OR_RETURN(const Migration status, look_up(known, Whose::kOwn));
  return see_through(status, Whose::kOwn, options);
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
      if (const Result<AgentClient> source = client_.agent(latest.source()); source.ok())
        source->cancel_migration(latest.id()).IgnoreError();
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
  if (whose == Whose::kAnothers) return status;
  if (status.state() != Migration::REFUSED) destinations_.insert(status.destination());
  const MutexLock lock(mutex_);
  ended_ = is_final(status);
  accounted_for_ = status.state() != Migration::ABORTED;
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

void RollMoves::write_to(api::RollHost& host) const {
  const MutexLock lock(mutex_);
  host.set_migration(id_);
  host.set_migration_source(source_);
  host.set_waits_for(waits_for_);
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
