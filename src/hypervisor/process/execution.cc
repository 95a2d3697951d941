#include "hypervisor/process/execution.h"

#include "base/check.h"

namespace caravan {

static_assert(ControlBlock::kUnlimited == Execution::kUnlimited);

void ProcessExecution::ring() const {
  if (alive()) process_->ring();
}

void ProcessExecution::kill() {
  if (alive()) process_->kill();
}

void ProcessExecution::enter_service() {
  control_.started = true;
  ring();
}

void ProcessExecution::retire() {
  control_.retired = true;
  ring();
}

Execution::RunState ProcessExecution::run_state() const {
  if (!control_.gate.closing()) return RunState::kRunning;
  return control_.gate.stopped() ? RunState::kPaused : RunState::kPausing;
}

void ProcessExecution::resume() {
  if (control_.gate.open_and_ring()) ring();
}

Status ProcessExecution::load_state(std::string_view state) {
  RETURN_IF_ERROR(check_state(state));
  set_cpu(store_state(state));
  return ok();
}

void ProcessExecution::set_cpu(const CpuState& cpu) {
  CHECK(control_.gate.stopped());
  control_.cpu = cpu;
  control_.steps = cpu.steps;
}

void ProcessExecution::set_lease(Instant until, Instant turn_away_at) {
  const bool sooner = turn_away_at < control_.turn_away_at.exchange(turn_away_at);
  if (has_passed(control_.lease_end.exchange(until)) || sooner) ring();
}

void ProcessExecution::set_dirty_limit(uint64_t limit, Instant until) {
  const bool sooner = until < control_.dirty_limit_until.exchange(until);
  const uint64_t before = control_.dirty_limit.exchange(limit);
  const uint64_t dirtied = control_.pages_dirtied;
  if (dirtied >= before && (dirtied < limit || sooner)) ring();
}

}  // namespace caravan
