#pragma once

// The rules in etcd, and how a command makes sure that it keeps them. Agents know nothing of rules.

#include <memory>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/fleet/lease.h"
#include "control/fleet/rules.h"

namespace caravan {

// ALREADY_EXISTS if the name stands for another rule.
Status add_rule(Store& store, const api::Rule& rule);
Status delete_rule(Store& store, const std::string& name);
Result<std::vector<api::Rule>> read_rules(Store& store);

// Of the whole fleet, to plan by. Without rules, this and the next cost one small read.
Result<RuleMap> read_rule_map(const Client& client);
// Of one host, with the VMs that are on their way to it.
Result<RuleMap> read_rule_map(const Client& client, const std::string& host);

// Whether VMs may come to a host. Keep it until their migration, or they and their labels, are in
// etcd. Until then other commands wait with VMs that rules keep apart, so that two of those cannot
// each find the host free of the other.
struct Clearance {
  std::string obstacle;  // Empty if they may.
  std::unique_ptr<LeasedKey> turn;
};
Result<Clearance> ask_clearance(const Client& client, const Bindings& group,
                                const std::string& host);

}  // namespace caravan
