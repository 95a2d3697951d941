#pragma once

#include "base/status.h"

namespace caravan {

// Before a command makes its first channel.
Status start_grpc();

}  // namespace caravan
