#pragma once

// Finding what an earlier agent of this host left running.
//
// It needs no help from the guests, which may be frozen. Their command lines carry the host's
// badge, and their shared memory is opened again through /proc.
//
// A look through /proc can find a process, but never shows that there is no other. That is for the
// host's claim to say (claim.h). An agent frees a frame, makes an arena or calls a VM lost only
// once it holds the claim, and has found every process that has a share in it.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "hypervisor/memory/arena.h"
#include "hypervisor/process/claim.h"
#include "hypervisor/process/guest_processes.h"
#include "hypervisor/process/search.h"

namespace caravan {

class GuestRegion;

struct Orphans {
  struct Guest {
    std::shared_ptr<GuestRegion> region;
    GuestHandles handles;
  };

  HostClaim claim;  // That they were found under.
  std::optional<Arena> arena;
  Fd arena_lock;
  std::vector<Guest> guests;  // All of that arena, and no two of one name.
  std::vector<ProcessHandle> forwarders;
  std::vector<ProcessHandle> sentinels;  // See agent/daemon/uptime.h.
  std::vector<ProcessHandle> leavers;    // Their VMs have left, but they still hold an arena.

  // Ends the forwarders, once this agent has its own or needs none.
  void end_forwarders();
};

// Takes the host's claim, and finds all of its guests, or else fails. It waits a while for an agent
// that is ending, and for processes that are starting or ending.
Result<Orphans> find_orphans(const std::string& badge, const Search& search);

// FAILED_PRECONDITION while a VM of another host has a share in the state folder, or prints to that
// `log`, or did until the folder was wiped. It looks once.
Status check_no_strangers(const HostClaim& claim, const std::filesystem::path& log);
// The same while a VM has no agent, and another host of the fleet started it on this machine.
Status check_none_abandoned(const HostClaim& claim);

// Whether an agent or a sweeper may be ending. It keeps its locks and ports until the kernel has
// unmapped its arena, which can take many seconds.
bool an_agent_may_be_ending();

// Repeats `attempt` while what stands in its way may pass.
Status persist(const Search& search, const std::function<Status()>& attempt);

// What an agent knows of its host without a badge.
struct HostTraits {
  std::string name;
  std::filesystem::path log;  // Where its guests print.
  std::string derived_badge;  // The one that it has unless its guests have another.
};

// The badge of the host's guests: those that print to its log, or did until that was deleted, or
// else those that bear its marks. It fails if they cannot be found.
Result<std::string> recover_badge(const HostTraits& host, const Search& search);

// A process cannot change to a group of another session. So guests that are adopted stay in their
// first agent's group, and a forwarder process passes on the signals that ours is sent.
Status forward_signals(const Spawner& spawner, const std::vector<Orphans::Guest>& guests);

// Shows the guests that somebody counts their frames, so that they start no sweeper.
Result<Fd> lock_arena(const Arena& arena);

}  // namespace caravan
