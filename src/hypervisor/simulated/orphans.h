#pragma once

// Finding what an earlier agent of this host left running.
//
// It needs no help from the guests, which may be frozen. Their command lines carry the host's
// token, and their shared memory is opened again through /proc.
//
// A look through /proc can find a process, but never shows that there is no other. That is for the
// host's claim to say (claim.h). An agent frees a frame, makes an arena or calls a VM lost only
// once it holds the claim, and has found every process that has a share in it.

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "hypervisor/memory/arena.h"
#include "hypervisor/simulated/claim.h"
#include "hypervisor/simulated/guest_processes.h"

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
  // Left half made by an agent that knew no claim. They never served, and are in the way of others.
  std::vector<Guest> strays;
  std::vector<ProcessHandle> forwarders;

  void end_strays();
  // Ends the forwarders, once this agent has its own or needs none.
  void end_forwarders();
};

struct Search {
  // Another user whose processes may be this host's. They cannot be adopted, and must not be
  // overlooked. The same goes for root. Anybody else can only be pretending.
  std::optional<uid_t> other_user;
  std::filesystem::path state_folder;  // Empty if it is not known.
  // Waits so long, and says whether to go on.
  std::function<bool(Duration)> pause;
};

// Takes the host's claim, and finds all of its guests, or else fails. It waits a while for an agent
// that is ending, and for processes that are starting or ending.
Result<Orphans> find_orphans(const std::string& token, const Search& search);
// For an agent that has found no guest: fails if there are some now. An agent of an earlier version
// knows no claim, so it can make guests until etcd has replaced it.
Status confirm_no_orphans(const HostClaim& claim, const Search& search);

// The token of a guest of this user that prints to `log`, or did until that was deleted, and whose
// token is of a host of this name.
std::optional<std::string> token_by_log(const std::string& host, const std::filesystem::path& log);

// A process cannot change to a group of another session. So guests that are adopted stay in their
// first agent's group, and a forwarder process passes on the signals that ours is sent.
Status forward_signals(const Spawner& spawner, const std::vector<Orphans::Guest>& guests);

// What keeps agents apart if one of them is of a version that knows no claim.
Result<Fd> lock_arena(const Arena& arena);

}  // namespace caravan
