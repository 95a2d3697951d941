#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/file.h"
#include "lab/bench/guest_client.h"
#include "lab/bench/sharing_check.h"

namespace caravan {

// Checks every page of a paused guest: its client pages against what its client was told, and the
// rest against its twin's digests. The bytes come straight from the file of the host's `frames`, so
// the agent has no say in what is seen.
Status check_contents(const std::string& guest, const Fd& frames, const PageMap& map,
                      std::span<const uint64_t> twin_digests, const ClientValues& client_values);

}  // namespace caravan
