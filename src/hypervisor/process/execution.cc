#include "hypervisor/process/execution.h"

#include <bit>
#include <cstring>

#include "base/check.h"

namespace caravan {

static_assert(ControlBlock::kUnlimited == Execution::kUnlimited);
static_assert(std::endian::native == std::endian::little, "CpuState crosses the wire as it is");

void ProcessExecution::ring() const {
  if (alive()) process_->ring();
}

void ProcessExecution::kill() {
  if (alive()) process_->kill();
}

void ProcessExecution::ask_for_life(bool wake) {
  control_.life_query = wake ? ControlBlock::Query::kWoken : ControlBlock::Query::kAsked;
  if (wake) ring();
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

void ProcessExecution::end_pause_at(Instant at) {
  control_.pause_lapses_at = at;
  control_.gate.allow_lapse();
  ring();
}

std::string ProcessExecution::save_state() const {
  return {reinterpret_cast<const char*>(&control_.cpu), sizeof(CpuState)};
}

Result<CpuState> ProcessExecution::parse_state(std::string_view state) {
  CpuState cpu;
  if (state.size() != sizeof cpu)
    return invalid("a state of {} bytes is not a CPU's", state.size());
  std::memcpy(&cpu, state.data(), sizeof cpu);
  return cpu;
}

Status ProcessExecution::load_state(std::string_view state) {
  ASSIGN_OR_RETURN(const CpuState cpu, parse_state(state));
  set_cpu(cpu);
  return ok();
}

void ProcessExecution::set_cpu(const CpuState& cpu) {
  CHECK(control_.gate.stopped());
  control_.cpu = cpu;
  control_.steps = cpu.steps;
}

void ProcessExecution::set_lease(Instant until) {
  const bool resident = until == kNever;
  if (resident) control_.replies_released = ControlBlock::kUnlimited;
  const Instant turn_away_at = resident ? kNever : Instant{};
  const bool changed = control_.turn_away_at.exchange(turn_away_at) != turn_away_at;
  // Each grant tells a guest without a loan again that it has no lease, which is no news.
  const Instant before = control_.lease_end.exchange(until);
  if ((before != until && has_passed(before)) || changed) ring();
}

// It is put off on every tick, and in a crowd each control block is a miss in the cache.
void ProcessExecution::set_expiry(Instant at) {
  if (at > expiry_ && at - expiry_ < kExpiryGrain) return;
  control_.exit_at = expiry_ = at;
}

void ProcessExecution::set_dirty_limit(uint64_t limit) {
  // With the longest stand that a Brake allows, this is within the 5 s of P10.
  constexpr Duration kLimitLasts = 2s;
  control_.limit_lapses_at = environment_.now() + kLimitLasts;
  const uint64_t before = control_.dirty_limit.exchange(limit);
  const uint64_t dirtied = control_.pages_dirtied;
  if (dirtied >= before && dirtied < limit) ring();
}

}  // namespace caravan
