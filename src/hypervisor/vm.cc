#include "hypervisor/vm.h"

#include "base/outcome.h"

namespace caravan {

Vm::Stop::Stop(Vm& vm) : vm_(vm) {
  ++vm_.stops_;
  vm_.pause_or_resume();
}

Vm::Stop::~Stop() {
  --vm_.stops_;
  vm_.pause_or_resume();
}

Vm::Vm(std::unique_ptr<GuestInstance> instance) : instance_(std::move(instance)) {}

void Vm::start() {
  started_ = true;
  pause_or_resume();
}

void Vm::take_residence() {
  // The mark comes first, so that no later agent can think that this copy has never run as the only
  // one.
  const bool was_away = is_away();
  metadata_.standing = Standing::kResident;
  end_loan(was_away);
  metadata_.committed = false;
  metadata_.quarantined = false;
  metadata_.before_leave = false;  // An earlier version would lend it, and never clear this.
  metadata_.runs_ahead = false;
  start();
}

void Vm::run_ahead() {
  const bool was_away = is_away();
  metadata_.runs_ahead = true;
  end_loan(was_away);
  provenance().ran_ahead_in = metadata_.migration.str();
  start();
}

// An earlier version may have left the mark on it and lent it anew. Then it is stopped, and in
// another round. Some versions that set the mark note no round.
bool Vm::was_let_run_ahead() const {
  return metadata_.standing == Standing::kLent && metadata_.runs_ahead &&
         (!stopped() || provenance().ran_ahead_in.str() == metadata_.migration.str());
}

void Vm::end_loan(bool was_away) {
  if (was_away) {
    // They are from before the handover, and serving them now could split a page for nothing.
    memory_.drop_faults();
    awaits_process = !alive() || execution_.dying();
  }
  execution_.set_expiry(kNever);
  output_.stop_redirecting();
  execution_.set_dirty_limit(Execution::kUnlimited);
  output_.release_all();
  if (lending() != nullptr) lending()->end();
  execution_.set_lease(kNever, kNever);
}

void Vm::quarantine() {
  metadata_.quarantined = true;
  activity = Activity::kQuarantined;
  observer = nullptr;
  execution_.set_lease(Instant{}, Instant{});
  pause_or_resume();
}

void Vm::leave_migration() {
  observer = nullptr;
  activity = Activity::kNone;
  metadata_.migration = "";
}

void Vm::set_paused(bool paused) {
  metadata_.paused = paused;
  if (paused) waiting_for_memory_ = false;  // Its faults are offered again as it resumes.
  pause_or_resume();
}

void Vm::pause_or_resume() {
  // A copy that is lent or gone stays stopped whoever lets go of it, an agent that exits included.
  if (stops_ > 0 || paused() || metadata_.quarantined || is_away() ||
      metadata_.standing == Standing::kGone) {
    execution_.pause();
  } else if (started_) {
    execution_.resume();
    if (on_resume) on_resume(*this);
  }
}

bool Vm::serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) {
  if (execution_.run_state() != Execution::RunState::kRunning) return true;
  waiting_for_memory_ = false;
  return memory_.serve_faults(resolve);
}

bool Vm::allow_write(PageNumber page, Access access, Reservation& reservation) {
  const GuestMemory::Grant grant = memory_.allow_write(page, access, reservation);
  if (grant == GuestMemory::Grant::kNoFrame) waiting_for_memory_ = true;
  if (grant == GuestMemory::Grant::kSplit && execution_.prepared()) ++splits_;
  return grant != GuestMemory::Grant::kNoFrame;
}

std::string Vm::describe_activity() const {
  switch (activity) {
    case Activity::kCreating:
      return "being created";
    case Activity::kCloning:
      return "being cloned";
    case Activity::kDumping:
      return "being dumped";
    case Activity::kDeleting:
      return "being deleted";
    case Activity::kMigrating:
      return fmt::format("in migration {}", migration_of(metadata_.migration.str()));
    case Activity::kQuarantined:
      return "quarantined from a migration that etcd has forgotten, or whose other host failed "
             "or has the VM (see `caravan vm revive`)";
    case Activity::kReviving:
      return "being revived";
    case Activity::kReinstating:
      return "being recorded in etcd again";
    case Activity::kNone:
      break;
  }
  return "idle";
}

}  // namespace caravan
