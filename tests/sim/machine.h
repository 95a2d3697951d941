#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "sim/agent.h"
#include "sim/copy.h"
#include "sim/memory_folder.h"
#include "sim/save_disk.h"

namespace caravan::sim {

struct World;

// A host: its clock, its agent, and the guest processes, which outlive agents.
class Machine {
 public:
  Machine(World& world, uint32_t number, uint32_t capacity, double clock_rate);

  World& world() const { return world_; }
  const std::string& name() const { return name_; }
  Endpoint address() const { return address_; }
  uint32_t capacity() const { return capacity_; }
  const DriftingClock& clock() const { return clock_; }
  Instant now() const;

  // The latest one, which may be dead.
  Agent& agent() const { return *agent_; }
  // Whether the agent is there and free to act.
  bool healthy() const { return agent_->serving() && agent_->process().running(); }
  // Runs an operator's command in the agent. UNAVAILABLE if that is not there, or dies meanwhile.
  Status call(absl::FunctionRef<Status(Agent&)> command);

  Copy& add_copy(GuestRegion region, const Arena& arena);
  std::vector<Copy*> copies(absl::FunctionRef<bool(const Copy&)> wanted);
  // Where the agent waits for guests that ring or exit.
  WaitList& doorbell() { return doorbell_; }

  void kill_agent();
  // A loss of power, which closes no connection.
  void crash();
  // Starts an agent, if there is none.
  void restart();

  MemoryFolder disk;
  SaveDisk save_disk;
  bool resumes_unattended = false;
  bool starts_no_process = false;
  bool freezes_new_copies = false;  // Before they have booted.
  std::function<void()> on_unlock;  // As the agent lets go of the host's lock.
  // Keeps a thread of the agent in a gap for as long as this says so.
  std::function<bool(std::string_view thread, Gap)> holds_thread = [](auto, Gap) { return false; };

 private:
  void end_agent();

  World& world_;
  const std::string name_;
  const Endpoint address_;
  const uint32_t capacity_;
  const DriftingClock clock_;
  WaitList doorbell_;
  WaitList callers_;
  std::deque<Copy> copies_;
  Agent* agent_;
};

}  // namespace caravan::sim
