#pragma once

// Finds out, as fast as it can, what a drain with a deadline is planned by.

#include <functional>
#include <string>
#include <vector>

#include "control/fleet/deadline_plan.h"
#include "control/fleet/drain.h"

namespace caravan {

using Warn = std::function<void(const std::string&)>;

// The refuges are the source's neighbours that take VMs, or else the order's destination. A
// priority that cannot be read counts as 0, with a warning.
Result<DeadlineFacts> gather_facts(const Client& client, const DrainOrder& order, const Warn& warn);

// The refuges that the source can send to side by side without slowing `first`, each with its rate.
// That migration's own comes first. It loads the links for a moment, if the deadline leaves time
// for that, and is empty unless it finds at least two.
std::vector<Refuge> find_own_links(const AgentClient& source, const api::Migration& first,
                                   std::vector<Refuge> refuges);

// Reads what the rules say now, of VMs on their way to that destination too. Returns whether that
// explains the refusal.
bool learn_rules(const Client& client, const api::Migration& refused, DeadlineFacts& facts);

}  // namespace caravan
