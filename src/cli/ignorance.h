#pragma once

// After etcd has lost data, a host that has no record may still exist, with all that it had (P11).

#include <string_view>

#include "base/status.h"
#include "registry/store/store.h"

namespace caravan {

// FAILED_PRECONDITION, in words that begin "cannot `what`", while the registry may lack a host.
// Unless it is `ordered`, a pass is as stale as a listing can be, and costs etcd's log nothing.
Status check_every_host_known(Store& store, std::string_view what, bool ordered);

// Call it before a listing, which then says if it may lack some `noun`.
Status warn_of_gaps(Store& store, std::string_view noun, bool ordered = false);

}  // namespace caravan
