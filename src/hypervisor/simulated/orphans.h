#pragma once

// Finding what an earlier agent of this host left running.
//
// It needs no help from the guests, which may be frozen. Their command lines carry the host's
// token, and their shared memory is opened again through /proc.

#include <optional>
#include <string>
#include <vector>

#include "hypervisor/memory/arena.h"
#include "hypervisor/simulated/guest_processes.h"

namespace caravan {

class GuestRegion;

struct Orphans {
  struct Guest {
    std::shared_ptr<GuestRegion> region;
    GuestHandles handles;
  };

  std::string token;  // That they were found by.
  std::optional<Arena> arena;
  std::vector<Guest> guests;
  std::vector<ProcessHandle> forwarders;

  // Ends the forwarders, once this agent has its own or needs none.
  void end_forwarders();
};

Result<Orphans> find_orphans(const std::string& token);

// A process cannot change to a group of another session. So guests that are adopted stay in their
// first agent's group, and a forwarder process passes on the signals that ours is sent.
Status forward_signals(const Spawner& spawner, const std::vector<Orphans::Guest>& guests);

// Only the holder of this may change an arena. It fails while an earlier agent exists, however
// frozen that is.
Result<Fd> lock_arena(const Arena& arena);

}  // namespace caravan
