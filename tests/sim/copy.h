#pragma once

#include <map>
#include <memory>
#include <string>

#include "hypervisor/process/agent_area.h"
#include "hypervisor/simulated/guest/guest.h"
#include "sim/scheduler.h"

namespace caravan::sim {

class Machine;

// A client's connection to a guest.
struct Socket {
  WaitList changed;
  std::string to_guest;
  std::string to_client;
  Instant sent_at{};  // Of the client's last bytes, by the guest's clock.
  bool closed = false;
};

// One copy of a VM on one host: a guest process, with the real Guest in it.
class Copy {
 public:
  Copy(Machine& machine, GuestRegion region, const Arena& arena, Endpoint address);

  Machine& machine() const { return machine_; }
  Process& process() { return process_; }
  const std::string& name() const { return name_; }
  Endpoint address() const { return address_; }
  const GuestRegion& region() const { return region_; }
  const Arena& arena() const { return arena_; }
  ControlBlock& control() const { return region_.control(); }
  const Metadata& metadata() const { return AgentArea::of(region_).metadata; }
  bool applying_checkpoint() const { return AgentArea::of(region_).redo.pending; }
  FrameId frame(uint32_t page) const { return region_.page_table().get(PageNumber{page}).frame; }

  bool alive() const { return !process_.dead; }
  // A process that was killed does nothing more, but it takes the system a while to end it.
  bool exited() const { return !alive() && exit_delays == 0; }
  bool is(Standing standing) const { return alive() && metadata().standing == standing; }
  // Whether anything but its own timing keeps it from executing at this moment.
  bool may_execute() const;
  bool waits_for_memory() const;  // And for nothing else.

  void ring();
  void kill();
  void agent_died();  // Only the first is the one that started it.
  std::shared_ptr<Socket> connect();

  bool rang_agent = false;  // The agent resets it.
  int exit_delays = 0;
  Time ran_at{};  // When its process last did anything.

 private:
  void live();
  Guest::Effects run_batch();
  Guest::Effects run_slow_batch();
  void read_sockets();
  void write_sockets();

  Machine& machine_;
  Scheduler& scheduler_;
  Process process_;
  const GuestRegion region_;
  const Arena& arena_;
  const std::string name_ = metadata().name.str();
  const Endpoint address_;
  const std::unique_ptr<Guest> guest_;

  WaitList doorbell_{scheduler_};
  bool rung_ = false;
  enum class Parent { kAlive, kDead, kKnownDead } parent_ = Parent::kAlive;
  std::map<int, std::shared_ptr<Socket>> sockets_;
  int connections_ = 0;
};

}  // namespace caravan::sim
