#pragma once

// What an order says of the source's neighbours, and of the rules between them.

#include "agent/host/host.h"
#include "plan/drain_plan.h"

namespace caravan {

// It asks the registry if the order names neither neighbours nor a destination. Call it without
// the lock.
Result<SiteView> view_site(Host& host, const api::DrainOrder& order);

// Those of the order's provisos that bind this leg.
google::protobuf::Map<std::string, std::string> provisos_for(const api::DrainOrder& order,
                                                             const std::string& source,
                                                             const Leg& leg, bool first);

}  // namespace caravan
