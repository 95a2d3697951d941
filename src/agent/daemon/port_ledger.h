#pragma once

#include <atomic>
#include <string>

#include "agent/daemon/local_moves.h"
#include "hypervisor/process/guest_ports.h"

namespace caravan {

// Where a host's blocks of ports are recorded. That is the registry, but a local move that cannot
// reach it takes blocks that were free when it last could. Thread-safe.
class PortLedger {
 public:
  // It must last as long as `ports`.
  PortLedger(Host& host, GuestPorts& ports, LocalMoves& moves, std::string ip);

  void note_registered() { registered_ = true; }
  void catch_up();  // Has the registry told of such blocks, once it is back.

 private:
  Status record(const PortBlocks::Choice& choose);
  bool registry_away() const;

  Host& host_;
  GuestPorts& ports_;
  LocalMoves& moves_;
  const std::string ip_;
  std::atomic<bool> registered_ = false;
  std::atomic<bool> behind_ = false;
};

}  // namespace caravan
