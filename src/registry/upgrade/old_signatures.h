#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "registry/store/store.h"
#include "security/credentials.h"

namespace caravan {

// For the upgrade from release 0.1.0: erases the orders whose signatures do not hold, and gives
// their keys. Nobody else is served meanwhile, but it may be cut short and run again. `security`
// knows the latest revocations.
Result<std::vector<std::string>> drop_unsigned_orders(Store& store, const Security& security);

}  // namespace caravan
