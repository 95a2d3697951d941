#pragma once

#include "base/status.h"
#include "proto/model.pb.h"

namespace caravan {

// INVALID_ARGUMENT if no agent would start a migration with these.
Status check_options(const api::MigrationOptions& options);

}  // namespace caravan
