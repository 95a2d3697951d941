#include "hypervisor/simulated/sweeper.h"

#include <algorithm>
#include <thread>

#include "hypervisor/simulated/agent_area.h"
#include "hypervisor/simulated/instance.h"
#include "hypervisor/simulated/orphans.h"

namespace caravan {
namespace {

// For the other copies to end. One that is frozen keeps its frames.
constexpr Duration kPatience = 5s;

// Returns whether more copies are about to end.
Result<bool> sweep_once(const std::string& token) {
  ASSIGN_OR_RETURN(Orphans orphans, find_orphans(token, {.pause = [](Duration) { return false; }}));
  if (!orphans.arena) return false;
  ASSIGN_OR_RETURN(const auto store, FrameStore::adopt(*std::move(orphans.arena)));
  bool more = false;
  for (const Orphans::Guest& guest : orphans.guests) {
    SimulatedGuest::recover(*store, *guest.region);
    more |= AgentArea::of(*guest.region).metadata.standing == Standing::kArriving;
  }
  store->finish_recovery();

  const FramesLocked locked(*store);
  FreeList& unused = store->free_list();
  unused.age();
  unused.age();
  while (unused.trim_some()) continue;
  return more;
}

}  // namespace

Status sweep_host(const std::string& token) {
  for (const Instant deadline = Clock::now() + kPatience;;) {
    std::this_thread::sleep_for(250ms);
    const bool last = Clock::now() > deadline;
    const Result<bool> more = sweep_once(token);
    if (last || absl::IsAlreadyExists(more.status()) || !more.value_or(true)) return more.status();
  }
}

}  // namespace caravan
