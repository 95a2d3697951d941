#pragma once

// Starts migrations that keep the rules. Once one is admitted it is the two agents' alone, and
// goes on without the caller.

#include <functional>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/placement/rule_store.h"
#include "plan/layout.h"

namespace caravan {

// Sees each request just before an agent does, and may change it. An error stops it.
using BeforeStart = std::function<Status(api::StartMigrationRequest&)>;

// Has the source's agent start it, unless a rule forbids that. Then it is REFUSED, like any other.
Result<api::Migration> start_migration(const Client& client, const std::string& source,
                                       const api::StartMigrationRequest& request,
                                       bool ignore_rules = false, const GivenUp& given_up = {},
                                       const BeforeStart& before_start = {});

api::StartMigrationRequest request_to_drain(const std::string& destination, const VmNames& staying,
                                            const api::MigrationOptions& options);

// The steps that it has in common with an order to drain (order.h).

// Takes the lost out of the VMs that are to stay.
Status forget_lost(const Client& client, const std::string& source,
                   api::StartMigrationRequest& request);
// For `ask_clearance`. The request must outlive it.
std::function<Bindings(Bindings)> movers_of(const api::StartMigrationRequest& request);
Result<api::Migration> refuse_by_rule(const Client& client, const std::string& source,
                                      const api::StartMigrationRequest& request,
                                      const std::string& obstacle);
// Returns once the migration needs none of the clearance's turns.
Result<api::Migration> await_record(const Client& client, const api::Migration& started,
                                    Clearance& clearance, const GivenUp& given_up);

}  // namespace caravan
