#pragma once

// The rules in etcd, and how a command makes sure that it keeps them. Agents know nothing of rules,
// but write the record of a migration only while what the command has relied on still holds.

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/placement/lease.h"
#include "plan/rules.h"
#include "registry/records/rules.h"

namespace caravan {

// ALREADY_EXISTS if the name stands for another rule.
Status add_rule(Store& store, const api::Rule& rule);
Status delete_rule(Store& store, const std::string& name);
// As `list_rules`, with each rule's VMs and the hosts on which it is broken.
Result<RuleList> describe_rules(const Client& client);
// Follows a new rule, or a change of labels. Once it returns, a command that had read the earlier
// ones has started its migration, or will read them again, or is refused.
Status put_in_force(Store& store);

// Those that it owns, that are on their way to it, and that it may yet take back.
Result<std::vector<records::Vm>> vms_on_or_bound_for(Registry& registry, const std::string& host);

// Of the whole fleet, to plan by. This and the next leave lost VMs out, and cost one small read if
// there are no rules.
Result<RuleMap> read_rule_map(const Client& client);
// Of one host, with the VMs that are on their way to it, and those that it may yet take back.
Result<RuleMap> read_rule_map(const Client& client, const std::string& host);

// What the rules say of some VMs' coming or going, and the *turns* that keep that true. One command
// at a time has a host's turn. So two VMs cannot each find a host free of the other, and a VM does
// not leave between being made and being labelled. Keep it until the migration, or the VMs and
// their labels, are in etcd.
struct Clearance {
  std::string obstacle;                           // Empty if they may.
  std::vector<std::unique_ptr<LeasedKey>> turns;  // At the hosts that they may come to.
  std::unique_ptr<LeasedKey> source_turn;         // At the one that they leave.
  Provisos provisos;  // For a migration: its turns, and the edition of the rules that it has read.
  Bindings movers;
  RuleMap rules;  // The movers at their host, and all VMs of the hosts that they may come to.

  // `obstacle`, or else why the movers may not come to that host.
  std::string obstacle_to(const std::string& host) const {
    return obstacle.empty() ? rules.why_barred(movers, host) : obstacle;
  }
  // False if this process has stood still for long enough to lose a turn. Then ask again.
  Result<bool> stands() const;
  // False if rules or labels have been put in force since. Then ask again too.
  Result<bool> is_current(Store& store) const;
};

// Says whether the caller has stopped waiting. It may be empty.
using GivenUp = std::function<bool()>;
Status check_not_given_up(const GivenUp& given_up);

// For new VMs.
Result<Clearance> ask_clearance(const Client& client, const Bindings& group,
                                const std::string& host);
// For those VMs of `source` that `movers` picks. The obstacle is one that keeps them there.
Result<Clearance> ask_clearance(const Client& client, const std::string& source,
                                const std::function<Bindings(Bindings)>& movers,
                                const std::vector<std::string>& destinations,
                                const GivenUp& given_up);

}  // namespace caravan
