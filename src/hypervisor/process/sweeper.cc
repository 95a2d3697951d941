#include "hypervisor/process/sweeper.h"

#include <algorithm>
#include <filesystem>
#include <thread>

#include "hypervisor/process/agent_area.h"
#include "hypervisor/process/instance.h"
#include "hypervisor/process/orphans.h"

namespace caravan {
namespace {

// For the other copies to end. One that is frozen keeps its frames.
constexpr Duration kPatience = 5s;

// With no guest left, nobody needs what a store file holds. It is wiped as a new agent would wipe
// it, which fails while anybody uses it.
Status wipe_store_file() {
  const std::filesystem::path inherited = "/proc/self/fd/4";
  std::error_code none;
  if (!std::filesystem::is_regular_file(inherited, none)) return ok();
  return FrameStore::create(1, inherited).status();
}

// Returns whether more copies are about to end.
Result<bool> sweep_once(const std::string& badge) {
  ASSIGN_OR_RETURN(Orphans orphans, find_orphans(badge, {.pause = [](Duration) { return false; }}));
  if (!orphans.arena) {
    RETURN_IF_ERROR(wipe_store_file());
    return false;
  }
  ASSIGN_OR_RETURN(const auto store, FrameStore::adopt(*std::move(orphans.arena)));
  bool more = false;
  for (const Orphans::Guest& guest : orphans.guests) {
    ProcessGuest::recover(*store, *guest.region);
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

Status sweep_host(const std::string& badge) {
  for (const Instant deadline = Clock::now() + kPatience;;) {
    std::this_thread::sleep_for(250ms);
    const bool last = Clock::now() > deadline;
    const Result<bool> more = sweep_once(badge);
    if (last || absl::IsAlreadyExists(more.status()) || !more.value_or(true)) return more.status();
  }
}

}  // namespace caravan
