#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "base/clock.h"
#include "hypervisor/process/claim.h"

namespace caravan {

// How an agent looks for its host's processes (orphans.h).
struct Search {
  // Another user whose processes may be this host's. They cannot be adopted, and must not be
  // overlooked. The same goes for root. Anybody else can only be pretending.
  std::optional<uid_t> other_user;
  std::filesystem::path state_folder;  // Empty if it is not known.
  HostClaim::Marks marks;
  // Waits so long, and says whether to go on.
  std::function<bool(Duration)> pause;
};

}  // namespace caravan
