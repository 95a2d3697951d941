#include "hypervisor/simulated/abi/arena.h"

namespace caravan {

Result<Arena> Arena::map(Fd frames, Fd ledger) {
  ASSIGN_OR_RETURN(SharedFile frames_file, SharedFile::map(std::move(frames)));
  ASSIGN_OR_RETURN(SharedFile ledger_file, SharedFile::map(std::move(ledger)));
  Arena arena(std::move(frames_file), std::move(ledger_file));
  if (arena.ledger_.size() < flags_bytes(arena.capacity())) {
    return invalid("the ledger is too short for an arena of {} frames", arena.capacity());
  }
  return arena;
}

}  // namespace caravan
