#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "agent/drain/drains.h"
#include "agent/host/host.h"
#include "agent/migrations/migrations.h"
#include "agent/saves/saves.h"
#include "agent/templates/templates.h"
#include "hypervisor/simulated/backend.h"
#include "sim/copy.h"
#include "sim/random_planner.h"
#include "sim/scheduler.h"

namespace caravan::sim {

class Machine;

// Where a thread stands while it has released the host's lock for a copy or a hash.
enum class Gap { kBeforeWork, kAfterWork };

// One life of a host's agent. It stands in for run_agent, GuestProcesses and the native platform;
// all else is the real code.
//
// It is never destroyed. A killed process runs no destructors, and these would open gates and free
// frames behind the successor's back.
class Agent final : Platform, HostLock, SimulatedBackend {
 public:
  static Agent& start(Machine& machine);

  Process& process() { return process_; }
  bool serving() const { return serving_ && !process_.dead; }

  // Once it is serving.
  Host& host() { return *host_; }
  Hypervisor& hypervisor() { return *hypervisor_; }
  Templates& templates() { return *templates_; }
  Migrations& migrations() { return *migrations_; }
  Saves& saves() { return *saves_; }
  Drains& drains() { return *drains_; }

  bool deaf_to_guests = false;  // As if the thread that listens to them were busy.

 private:
  struct Watched {
    std::weak_ptr<Vm> vm;
    Copy* copy;
  };

  explicit Agent(Machine& machine);
  void live();
  void take_over_host();
  [[noreturn]] void serve_guests();
  std::unique_ptr<GuestProcess> watch(const std::shared_ptr<Vm>& vm, Copy& copy);
  void dawdle();
  void linger(Gap gap);

  void spawn(const char* name, std::function<void()> body) override;
  std::unique_ptr<Wakeup> make_wakeup() override;
  void sleep(Duration duration) override { scheduler_.sleep(duration); }
  unsigned processors() const override { return 8; }
  policy::PlannerMaker planner_maker() const override { return make_planner; }
  uint64_t fresh_seed() override { return scheduler_.dice().bits(); }
  Result<std::shared_ptr<Carrier>> dial(const Peer& peer, const wire::Hello& hello,
                                        size_t bulk_streams) override;

  void lock() override;
  void unlock() override;
  Instant now() const override { return process_.clock.at(scheduler_.now()); }
  void unlocked(absl::FunctionRef<void()> work) override;
  void concurrently(absl::FunctionRef<void()> work) override;
  void preemptible(absl::FunctionRef<void()> work) override;
  void yield() override { nap(0s); }
  void nap(Duration duration) override;

  Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>& vm) override;

  Machine& machine_;
  Scheduler& scheduler_;
  Process process_;
  bool locked_ = false;
  bool serving_ = false;
  std::vector<Watched> watched_;

  HostRegistry registry_;
  std::optional<Hypervisor> hypervisor_;
  std::optional<Host> host_;
  std::optional<Templates> templates_;
  std::optional<Migrations> migrations_;
  std::optional<Saves> saves_;
  std::optional<Drains> drains_;
};

}  // namespace caravan::sim
