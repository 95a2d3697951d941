#pragma once

// An agent's API has the version of its release, without the last number. The command line gives
// work only to agents of its own. It asks any agent questions, so that lists stay whole while a
// fleet is upgraded one host at a time.

#include <string>

#include "base/status.h"

namespace caravan {

// FAILED_PRECONDITION, with the step to take, if the host's agent has recorded such a `version`.
Status check_same_api(const std::string& host, const std::string& version);

}  // namespace caravan
