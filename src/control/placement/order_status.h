#pragma once

// How an order stands: from its agent while that has it, and else from the registry. Commands and
// rolls both go by this.

#include <string>

#include "control/client/client.h"
#include "proto/drain.pb.h"

namespace caravan {

// The status that follows the one that is `known`, which needs only an id. An agent that has no
// such order has restarted, or has yet to hear it, and the order is then called off. It fails if
// the agent is silent.
Result<api::Drain> refresh_order(const Client& client, const AgentClient& source, api::Drain known);

// Adds the legs that have started since the agent was last heard.
Status add_recorded_legs(const Client& client, const std::string& source, api::Drain& drain);

// Sees to it that no further migration of the order starts, and gives those that have. The VMs
// that were still waiting have a leg that is refused, and says `why`.
Result<api::Drain> call_off_order(const Client& client, const std::string& source, api::Drain known,
                                  const std::string& why);

}  // namespace caravan
