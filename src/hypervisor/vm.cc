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

void Vm::note_leave() {
  if (is<copy_state::Lent>()) become(copy_state::Lent{.committed = metadata_.committed});
}

void Vm::note_commit() {
  std::visit(
      [this](auto next) {
        if constexpr (requires { next.committed; }) {
          next.committed = true;
          become(next);
        }
      },
      state());
}

void Vm::take_residence() {
  // The mark comes first, so that no later agent can think that this copy has never run as the only
  // one.
  const bool was_away = is_away();
  become(copy_state::Resident{});
  end_loan(was_away);
  start();
}

void Vm::run_ahead() {
  const bool was_away = is_away();
  become(copy_state::Ahead{metadata_.committed});
  end_loan(was_away);
  start();
}

void Vm::end_loan(bool was_away) {
  if (was_away) {
    // They are from before the handover, and serving them now could split a page for nothing.
    memory().drop_faults();
    awaits_process = execution_.restartable() && (!alive() || execution_.dying());
  }
  execution_.set_expiry(kNever);
  output_.stop_redirecting();
  execution_.set_dirty_limit(Execution::kUnlimited);
  if (lending() != nullptr) lending()->end();
  execution_.set_lease(kNever);
}

void Vm::quarantine() {
  activity = Activity::kQuarantined;
  if (is<copy_state::Saved>()) return;  // A later agent finds it in its file, and asks again.
  become(copy_state::Quarantined{.arrived = metadata_.standing == Standing::kInDoubt,
                                 .ran_ahead = metadata_.runs_ahead,
                                 .committed = metadata_.committed});
  observer = nullptr;
  output_.redirect_now();
  execution_.set_lease(Instant{});
  if (lending() != nullptr) lending()->end();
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
  if (stops_ > 0 || paused() ||
      is<copy_state::Lent, copy_state::Quarantined, copy_state::Gone, copy_state::Saved>()) {
    execution_.pause();
  } else if (started_) {
    ++resumptions_;
    execution_.resume();
    if (on_resume) on_resume(*this);
  }
}

bool Vm::serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) {
  if (stopped()) return true;  // One that is still pausing may need a page to get that far.
  waiting_for_memory_ = false;
  return memory().serve_faults(resolve);
}

bool Vm::allow_write(PageNumber page, Access access, Reservation& reservation) {
  const GuestMemory::Grant grant = memory().allow_write(page, access, reservation);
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
      if (saved && saved->condition == SaveNote::Condition::kDamaged)
        return "quarantined, and " + saved->why;
      if (is<copy_state::Saved>())
        return "quarantined, since it has been deleted or moved after it was saved";
      return "quarantined from a migration that etcd has forgotten, or whose other host failed "
             "or has the VM (see `caravan vm revive`)";
    case Activity::kStarting:
      return "being started";
    case Activity::kReviving:
      return "being revived";
    case Activity::kSaving:
      return "being saved";
    case Activity::kResuming:
      return "being resumed";
    case Activity::kNone:
      break;
  }
  return "idle";
}

}  // namespace caravan
