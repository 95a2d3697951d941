#pragma once

// Gives back the memory of copies that have ended while their host has no agent.
//
// Only somebody who has counted every reference can free a frame. So the first copy that ends for
// want of its agent starts a *sweeper*, as does a guest that finds none for some seconds. It takes
// the host's claim and counts as a new agent would. It only gives back what nobody maps, so it may
// be killed at any moment, and a new agent does that rather than wait for it.

#include <string>

#include "base/status.h"

namespace caravan {

// ALREADY_EXISTS if the host has an agent. Descriptor 4 leads to its store file, or to /dev/null.
Status sweep_host(const std::string& badge);

}  // namespace caravan
