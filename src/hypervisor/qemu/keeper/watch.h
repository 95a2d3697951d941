#pragma once

#include <string>

#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/process/abi/sweeper_watch.h"
#include "hypervisor/qemu/abi/annex.h"

namespace caravan::qemu {

// What a keeper owes its agent at any time, and what it does for itself once that has died or
// froze.
class Watch {
 public:
  Watch(const GuestRegion& region, const Doorbell& agent, const std::string& badge)
      : region_(region), agent_(agent), sweeper_(badge) {}

  // Readable once the agent that started the keeper has died. Then call `agent_died`.
  int agent_process() const { return orphaned_ ? -1 : kAgentProcessFd; }
  void agent_died(Instant now);
  // Answers for the guest's life, unless its QEMU is stopped. False if an answer is still owed.
  bool show_life();
  // Does whatever is due, and gives the time at which to call it again.
  Instant look(Instant now);

 private:
  Instant end_pause_if_due(Instant now);

  const GuestRegion& region_;
  ControlBlock& control_ = region_.control();
  const Annex annex_{region_};
  const Doorbell& agent_;
  SweeperWatch sweeper_;
  bool orphaned_ = false;
};

}  // namespace caravan::qemu
