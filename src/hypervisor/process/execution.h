#pragma once

#include <memory>

#include "base/environment.h"
#include "hypervisor/execution.h"
#include "hypervisor/process/abi/guest_region.h"
#include "hypervisor/process/backend.h"

namespace caravan {

// A guest that pauses at its Gate. Unless its kind says otherwise, its CpuState is all of its
// state.
class ProcessExecution : public Execution {
 public:
  ProcessExecution(const Environment& environment, const GuestRegion& region)
      : environment_(environment), region_(region) {}

  void attach(std::unique_ptr<GuestProcess> process) { process_ = std::move(process); }
  void detach() { process_.reset(); }
  void ring() const;
  bool has_passed(Instant instant) const { return instant <= environment_.now(); }

  static Result<CpuState> parse_state(std::string_view state);
  void set_cpu(const CpuState& cpu);

  std::string_view boot() const override { return region_.boot(); }
  bool alive() const override { return process_ != nullptr; }
  bool dying() const override { return alive() && process_->dying(); }
  bool booted() const override { return control_.booted; }
  int pid() const override { return process_->pid(); }
  void kill() override;
  void ask_for_life(bool wake) override;
  bool has_shown_life() const override { return control_.life_query == ControlBlock::Query::kNone; }

  bool prepared() const override { return control_.prepared; }
  void enter_service() override;
  void retire() override;

  RunState run_state() const override;
  void pause() override { control_.gate.close(); }
  void resume() override;
  void end_pause_at(Instant at) override;
  std::string save_state() const override;
  Status load_state(std::string_view state) override;
  uint64_t steps() const override { return control_.steps; }

  void set_lease(Instant until) override;
  void set_expiry(Instant at) override;
  void set_dirty_limit(uint64_t limit) override;
  uint64_t dirty_limit() const override { return control_.dirty_limit; }

 private:
  const Environment& environment_;
  const GuestRegion& region_;
  ControlBlock& control_ = region_.control();
  std::unique_ptr<GuestProcess> process_;
  Instant expiry_ = kNever;  // As this agent last set it.
};

}  // namespace caravan
